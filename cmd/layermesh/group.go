package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
)

// groupCmd acts on the origin of this machine. Its subcommands are given it, for the settings.
type groupCmd struct {
	originFlags `embed:""`

	New     groupNewCmd     `cmd:"" help:"Make the key, tokens and name of a group's new broadcast, on one of its machines."`
	Export  groupExportCmd  `cmd:"" help:"Print the broadcast's key, tokens and name, for another member to import. Keep them secret."`
	Import  groupImportCmd  `cmd:"" help:"Read those from the standard input, into this machine's data folder."`
	List    groupListCmd    `cmd:"" help:"List the members, trackers and relays, and say how each member is."`
	Add     groupAddCmd     `cmd:"" help:"Add a member, tracker or relay to the running broadcast."`
	Retire  groupRetireCmd  `cmd:"" help:"Take one out."`
	Replace groupReplaceCmd `cmd:"" help:"Take one out, and add another in its place."`
	Alone   groupAloneCmd   `cmd:"" help:"Go on with this member alone, when a majority is gone for good. Some segment numbers are passed over."`
}

// ask makes a change, unless that is nil, and prints the servers as they then are.
func (c *groupCmd) ask(ctx context.Context, stdout io.Writer, change *control.Change) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	var g control.Group
	if change == nil {
		g, err = client.Group(ctx)
	} else {
		g, err = client.Change(ctx, *change)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s: %s\n\n", g.Name, cmp.Or(g.Problem, strings.ReplaceAll(g.Status, "_", " ")))
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	for _, m := range g.Members {
		if m.Self {
			m.State += " (this one)"
		} else if m.Why != "" {
			m.State += ": " + m.Why
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", control.RoleMember, cmp.Or(m.Address, "-"), cmp.Or(m.URL, "-"), m.State)
	}
	for _, address := range g.Trackers {
		fmt.Fprintf(table, "%s\t%s\n", control.RoleTracker, address)
	}
	for _, address := range g.Relays {
		fmt.Fprintf(table, "%s\t%s\n", control.RoleRelay, address)
	}
	for _, address := range g.Withheld {
		fmt.Fprintf(table, "%s\t%s\t\tnot listed since the restore: add it again, or retire it\n", control.RoleRelay, address)
	}
	if g.Link != "" {
		fmt.Fprintf(table, "\n%s\n", g.Link)
	}
	return table.Flush()
}

type groupNewCmd struct {
	Name *string `placeholder:"NAME" help:"The broadcast's name, which must never have been used with this key (default: a new one)."`
}

func (c *groupNewCmd) Run(group *groupCmd, stdout io.Writer) error {
	cfg, err := group.settings()
	if err != nil {
		return err
	}
	if c.Name != nil && cfg.Name != "" && *c.Name != cfg.Name {
		return fmt.Errorf("the settings name the broadcast %q; take the name out of them", cfg.Name)
	}
	override(&cfg.Name, c.Name)
	name, err := folder.NewGroup(cfg)
	if err == nil {
		fmt.Fprintf(stdout, "%s is ready to begin the broadcast %q.\nGive each other member what `layermesh group export` prints, with `layermesh group import`. Then start them all.\n", cfg.Data, name)
	}
	return err
}

type groupExportCmd struct{}

func (groupExportCmd) Run(group *groupCmd, stdout io.Writer) error {
	cfg, err := group.settings()
	if err != nil {
		return err
	}
	return folder.Export(cfg, stdout)
}

type groupImportCmd struct{}

func (groupImportCmd) Run(group *groupCmd, stdout io.Writer) error {
	cfg, err := group.settings()
	if err != nil {
		return err
	}
	name, err := folder.Import(cfg, os.Stdin)
	if err == nil {
		fmt.Fprintf(stdout, "%s has the key and tokens of the broadcast %q.\n", cfg.Data, name)
	}
	return err
}

type groupListCmd struct{}

func (groupListCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, nil)
}

// groupServer names one on the command line.
type groupServer struct {
	Role    string `arg:"" enum:"member,tracker,relay" help:"One of: ${enum}."`
	Address string `arg:"" help:"A member's HOST:PORT in the group, or a tracker's or relay's URL."`
}

type groupAddCmd groupServer

func (c *groupAddCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, &control.Change{Role: c.Role, Add: c.Address})
}

type groupRetireCmd groupServer

func (c *groupRetireCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, &control.Change{Role: c.Role, Retire: c.Address})
}

type groupReplaceCmd struct {
	Old groupServer `embed:""`
	New string      `arg:"" help:"The address of the one that takes its place."`
}

func (c *groupReplaceCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, &control.Change{Role: c.Old.Role, Retire: c.Old.Address, Add: c.New})
}

type groupAloneCmd struct {
	Gone []string `arg:"" help:"Every other member's address. By naming them, you say that each is off and will not run this broadcast again from its old disk."`
}

func (c *groupAloneCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, &control.Change{Alone: c.Gone})
}
