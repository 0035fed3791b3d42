package origin

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/ledger/upgrade"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

// openFolder chooses the broadcast, and takes its folder. It refuses whatever it can before anything is changed.
func (c *Channel) openFolder(o Options) error {
	err := c.choose(o)
	if err != nil {
		return err
	}
	b := &c.broadcast
	if err := c.holdBroadcast(); err != nil {
		return err
	}
	// Left in a service's command line, --new would one day bless a lost disk.
	used, err := c.folder.Used(*b)
	if err != nil {
		return err
	}
	format, last, err := upgrade.Peek(c.saved, *b)
	if errors.Is(err, ledger.ErrFormat) && c.cfg.Member == "" { // a member's disk may be out of date, so the ledger judges
		return c.unusable(err)
	} else if o.New && (last.Seq > 0 || used && len(b.Members) > 1) {
		return c.alreadyBegun(false)
	}
	b.New, b.Alone = b.New && !used && last.Seq == 0, o.alone
	b.Boot, b.Wall = keeper.Machine()
	if o.machine != nil {
		o.machine(b)
	}
	return c.cfg.Takes(format)
}

// choose takes the channel's folder, and decides which broadcast this is.
func (c *Channel) choose(o Options) (err error) {
	c.folder = c.house.home
	if c.cfg.IsTrack() {
		return c.chooseSwarm(o)
	} else if !c.cfg.IsMain() {
		if len(c.cfg.Members) > 1 && !o.New { // first, or it would lock out the command that mends this
			if err := folder.Peek(c.cfg.Data).CheckShared(c.cfg); err != nil {
				return err
			}
		}
		c.folder, err = folder.Hold(c.cfg.Data)
		if err != nil {
			return err
		}
		c.onClose(func() { c.folder.Close() })
	}
	c.broadcast, err = c.folder.Choose(c.cfg, o.New)
	if err == nil && !o.New {
		err = folder.CheckKept(c.cfg)
	}
	if err != nil {
		return err
	}
	c.broadcast.New = c.broadcast.New || o.newKey
	if err := c.folder.Claim(c.cfg, &c.broadcast, o.New); err != nil {
		return err
	}
	return folder.CheckSole(c.cfg, c.broadcast)
}

// holdBroadcast takes the broadcast's folder. One that it makes goes again unless a ledger opens there, since each try may draw another name.
func (c *Channel) holdBroadcast() (err error) {
	name := filepath.Join(folder.BroadcastsDir, c.broadcast.Name)
	made := !c.folder.Has(name)
	c.saved, err = folder.Hold(filepath.Join(c.folder.Path, name))
	if err != nil {
		return err
	}
	c.onClose(func() {
		c.saved.Close()
		if made && c.seat == nil {
			os.RemoveAll(c.saved.Path) // if that fails, it is only clutter
		}
	})
	return nil
}

func (c *Channel) unusable(err error) error {
	return fmt.Errorf("%s: %w; put that right, or %s", c.saved.Path, err, folder.BeginAnew)
}

func (c *Channel) alreadyBegun(lost bool) error {
	return fmt.Errorf("the broadcast %q has already begun; resume it without --new, or choose another name%s", c.broadcast.Name, c.ifNeverFed(lost))
}

// ifNeverFed ends an error with how to keep a link whose folder was moved before its first segment. That looks just like a backup from
// before the match, so it takes the operator's word, and in a form that cannot be left in a command line.
func (c *Channel) ifNeverFed(lost bool) string {
	if used, _ := c.folder.Used(c.broadcast); !used || !lost {
		return ""
	}
	return fmt.Sprintf("; only if it has never been fed, here or anywhere, delete its line from %s, and start once with --new --name %s",
		filepath.Join(c.cfg.Data, folder.UsedFile), c.broadcast.Name)
}

// openSeat starts the ledger, and its link to the other members.
func (c *Channel) openSeat(o Options) (err error) {
	c.broadcast.Owes = c.library.Owes()
	cfg := seat.Config{Ledger: c.broadcast, Disk: c.saved, Name: terms(c.cfg, c.broadcast.Name), Alias: otherTerms(c.cfg, c.broadcast.Identity()), Line: o.line, Log: c.log}
	cfg.Members = c.house.members
	if c.cfg.IsTrack() { // its channel's says the same of the members
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if !c.cfg.IsMain() {
		cfg.Channel = c.cfg.ChannelName()
	}
	c.seat, err = seat.Open(cfg)
	if err != nil {
		return c.unusable(err)
	}
	// It stops ahead of the ports, so that an encoder whose request it holds is told at once to ask another member.
	c.tasks.Go(func() {
		<-c.ctx.Done()
		c.seat.Close()
	})
	return c.checkSeat(o)
}

// checkSeat refuses a ledger that has opened, but must not go on.
func (c *Channel) checkSeat(o Options) error {
	switch st := c.seat.Status(); {
	case !c.seat.IsAlone(st) && !c.seat.CanBeJoined():
		return notAMember(c.saved.Path, seat.Addresses(st))
	case !c.seat.IsAlone(st):
	case c.broadcast.New && errors.Is(st.Problem, ledger.ErrDisk): // the next start would not know that it was new
		return fmt.Errorf("%s: %w", c.saved.Path, st.Problem)
	case o.New && errors.Is(st.Problem, ledger.ErrLost):
		return c.alreadyBegun(true)
	case len(c.cfg.Members) > 1:
		c.log.Warn("this broadcast has only this member, whatever the settings list; bring in each other one with `layermesh group add member`")
	}
	return nil
}

// waitForWitness stops a channel that has had no trace of its broadcast since it began, once that has been too long. Its tracks' swarms need none.
func (c *Channel) waitForWitness(began time.Time) {
	if !c.swarms.IsInUse() && time.Since(began) > time.Duration(c.cfg.RecoverS)*time.Second {
		c.fail(fmt.Errorf("%s has no trace of the broadcast %q, and no viewer or encoder has shown how far it had got; restore the folder, or %s%s",
			c.cfg.Data, c.broadcast.Name, folder.BeginAnew, c.ifNeverFed(true)))
	}
}

const withTickets = ", with ticket_issuer"

// terms returns the name by which members know each other's broadcast. One that would serve anyone is given none of a paid one's video.
func terms(c settings.Config, name string) string {
	if c.TicketIssuer != "" {
		return name + withTickets
	}
	return name
}

// otherTerms returns any other name that this member accepts. One that last served the broadcast to anyone
// accepts both, so that tickets can be turned on one member at a time.
func otherTerms(c settings.Config, id stream.Identity) string {
	if c.TicketIssuer == "" {
		return id.Name + withTickets
	} else if given, err := folder.ReadLink(c.Data); err == nil && given.Issuer == nil && given.Stream.Tag() == id.Tag() {
		return id.Name
	}
	return ""
}
