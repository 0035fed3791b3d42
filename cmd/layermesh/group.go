package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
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

// channels returns the settings of the one that is named, or else of all that the origin runs.
func (c *groupCmd) channels() ([]settings.Config, error) {
	whole, err := c.whole()
	if err != nil {
		return nil, err
	} else if c.Channel == "" && len(whole.Tables) > 0 {
		return whole.Channels()
	}
	one, err := c.settings()
	return []settings.Config{one}, err
}

// running is channels for a command that goes to the origin. That is asked which it runs, since the file may have been edited.
func (c *groupCmd) running(ctx context.Context) (channels []settings.Config, _ error) {
	whole, err := c.whole()
	if err != nil || c.Channel != "" {
		return c.channels()
	}
	client, err := control.NewClient(whole, c.Origin)
	if err != nil {
		return nil, err
	}
	names, err := client.Channels(ctx)
	if err != nil { // each channel then says why it cannot be reached
		return c.channels()
	}
	for _, name := range names {
		own, err := whole.ByName().Channel(name)
		if err != nil {
			return nil, err
		}
		channels = append(channels, own)
	}
	return channels, nil
}

// ask makes a change on each channel, unless that is nil, and prints the servers as they then are. Each is asked whatever becomes of the others.
func (c *groupCmd) ask(ctx context.Context, stdout io.Writer, change *control.Change) error {
	channels, err := c.running(ctx)
	if err != nil {
		return err
	}
	groups, failures := make([]control.Group, len(channels)), make([]error, len(channels))
	var asking sync.WaitGroup
	for i, cfg := range channels {
		asking.Go(func() { groups[i], failures[i] = c.askOne(ctx, cfg, change) })
	}
	asking.Wait()
	if len(channels) == 1 && failures[0] != nil {
		return failures[0]
	} else if len(channels) == 1 {
		return printGroup(stdout, groups[0])
	}
	var failed []string
	for i, cfg := range channels {
		fmt.Fprintf(stdout, "Channel %s\n", cfg.ChannelName())
		if failures[i] != nil {
			failed = append(failed, fmt.Sprintf("%s: %v", cfg.ChannelName(), failures[i]))
			fmt.Fprintln(stdout, failures[i])
		} else if err := printGroup(stdout, groups[i]); err != nil {
			return err
		}
		fmt.Fprintln(stdout)
	}
	if len(failed) > 0 {
		return fmt.Errorf("it failed on %d of %d channels; repeat it for each with --channel. %s", len(failed), len(channels), failed[0])
	}
	return nil
}

func (c *groupCmd) askOne(ctx context.Context, cfg settings.Config, change *control.Change) (control.Group, error) {
	client, err := control.NewClient(cfg, c.Origin)
	if err != nil {
		return control.Group{}, err
	} else if change == nil {
		return client.Group(ctx)
	}
	own := *change
	own.Whole = c.Channel == ""
	return client.Change(ctx, own)
}

func printGroup(stdout io.Writer, g control.Group) error {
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
	whole, err := group.whole()
	if err != nil {
		return err
	}
	channels, err := c.targets(group)
	if err != nil {
		return err
	}
	for _, cfg := range channels {
		if c.Name != nil && !cfg.IsMain() {
			return namesItself(cfg.ChannelName())
		} else if c.Name != nil && cfg.Name != "" && *c.Name != cfg.Name {
			return fmt.Errorf("the settings name the broadcast %q; take the name out of them", cfg.Name)
		}
	}
	override(&whole.Name, c.Name)
	for _, cfg := range channels {
		name, err := folder.NewGroup(whole, cfg.ChannelName())
		if err != nil {
			return err
		}
		fmt.Fprintf(stdout, "%s is ready to begin the broadcast %q.\n", cfg.Data, name)
	}
	fmt.Fprintln(stdout, "Give each other member what `layermesh group export` prints, with `layermesh group import`. Then start them all.")
	return nil
}

func namesItself(channel string) error {
	return fmt.Errorf("the channel %q names its broadcasts itself; leave out --name", channel)
}

// targets returns the channels to begin. That is all of them only if none has a broadcast to lose.
func (c *groupNewCmd) targets(group *groupCmd) ([]settings.Config, error) {
	channels, err := group.channels()
	if err != nil || len(channels) == 1 || !slices.ContainsFunc(channels, func(cfg settings.Config) bool { return folder.Peek(cfg.Data).Has(folder.CurrentFile) }) {
		return channels, err
	}
	one, err := group.settings()
	return []settings.Config{one}, err
}

type groupExportCmd struct{}

func (groupExportCmd) Run(group *groupCmd, stdout io.Writer) error {
	cfg, err := group.whole()
	if err != nil {
		return err
	}
	return folder.Export(cfg, stdout, strings.Fields(group.Channel)...)
}

type groupImportCmd struct{}

func (groupImportCmd) Run(group *groupCmd, stdout io.Writer) error {
	cfg, err := group.whole()
	if err != nil {
		return err
	}
	names, err := folder.Import(cfg, os.Stdin)
	for _, name := range names {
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

	Without []string `placeholder:"CHANNEL" help:"Leave these channels, which are not running, with the old members."`
}

type groupAddCmd groupServer

func (c *groupAddCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, &control.Change{Role: c.Role, Add: c.Address, Without: c.Without})
}

type groupRetireCmd groupServer

func (c *groupRetireCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, &control.Change{Role: c.Role, Retire: c.Address, Without: c.Without})
}

type groupReplaceCmd struct {
	Old groupServer `embed:""`
	New string      `arg:"" help:"The address of the one that takes its place."`
}

func (c *groupReplaceCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, &control.Change{Role: c.Old.Role, Retire: c.Old.Address, Add: c.New, Without: c.Old.Without})
}

type groupAloneCmd struct {
	Gone []string `arg:"" help:"Every other member's address. By naming them, you say that each is off and will not run this broadcast again from its old disk."`
}

func (c *groupAloneCmd) Run(ctx context.Context, group *groupCmd, stdout io.Writer) error {
	return group.ask(ctx, stdout, &control.Change{Alone: c.Gone})
}
