package ledger

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// The head lists only so many segments, since it is written whole at every save. One that leaves it before the archive has
// a copy keeps its video, and gets a slip, which is a file with what the head said of it. The two go once the archive has it.

const (
	slipSuffix = ".slip"
	// mostSettled is how many slips one job deletes, so that a long backlog holds up no segment.
	mostSettled = 32
	// The backlog stops growing when the disk has room for only lastRoom bytes and one more segment. The broadcast needs those to go on.
	lastRoom = 16 << 20
	// jobSlack covers what a job takes of the disk beyond its bytes.
	jobSlack = 256 << 10
)

// slip is all that is needed to sign a segment's video again.
type slip struct {
	Record record
	Format stream.Format
}

func slipFile(seq uint32) string { return fmt.Sprintf("%010d%s", seq, slipSuffix) }

// numberOf returns the number in the name of a video or a slip, or 0.
func numberOf(file string) uint32 {
	digits, _, _ := strings.Cut(strings.TrimSuffix(file, slipSuffix), "-")
	seq, _ := strconv.ParseUint(digits, 10, 32)
	return uint32(seq)
}

func readSlip(fs store.FS, seq uint32) (s slip, err error) {
	data, err := fs.Read(slipFile(seq))
	if err != nil {
		return s, err
	} else if intact, err := unseal(data, &s); !intact || err != nil || s.Record.Seq != seq {
		return s, fmt.Errorf("the file %q is damaged", slipFile(seq))
	}
	return s, nil
}

// committed returns the slips of all the committed segments that a book tells of, by their videos' names.
func (b *book) committed() map[string]slip {
	slips := map[string]slip{}
	for _, r := range b.Base.Recent {
		slips[r.file()] = slip{r, b.Base.Format}
	}
	for _, p := range b.Pages[:b.at-b.BaseIndex] {
		if p.Entry != nil && p.Entry.Segment != nil {
			slips[p.Entry.Segment.file()] = slip{*p.Entry.Segment, b.now.Format}
		}
	}
	return slips
}

// hasSlip reports whether a file is a video with a slip, given all the folder's names in order.
func hasSlip(names []string, file string) bool {
	_, has := slices.BinarySearch(names, slipFile(numberOf(file)))
	return has && strings.HasSuffix(file, videoSuffix)
}

func (c *contents) findBacklog(names []string) {
	c.slips, c.backlog, c.signed = c.Book.committed(), map[uint32]string{}, map[string]stream.Mark{}
	for _, name := range names {
		if video, is := strings.CutSuffix(name, signedSuffix); is {
			video += videoSuffix
			c.signed[video] = c.slips[video].Record.Mark
			if _, there := slices.BinarySearch(names, video); !there {
				c.files[video] = false
			}
		} else if hasSlip(names, name) {
			c.backlog[numberOf(name)] = name
		} else if name == slipFile(numberOf(name)) && c.backlog[numberOf(name)] == "" { // its video would have come before it
			c.files[name] = false
		}
	}
}

// leaving returns the videos that a head no longer names, and that the archive lacks. Any slip that they have may be of a save that was cut short.
func (d *disk) leaving(named map[string]bool) (videos []string) {
	for video := range d.files {
		if s, known := d.slips[video]; known && !named[video] && d.cfg.Owes != nil && d.cfg.Owes(s.Record.Seq) {
			videos = append(videos, video)
		}
	}
	slices.Sort(videos)
	return videos
}

// settle deletes some of the backlog that the archive now has, unless a head still names it. The slip goes first, since a video with none is deleted anyway.
func (d *disk) settle(fs store.FS) {
	var copied []uint32
	for seq, video := range d.backlog {
		if _, named := d.files[video]; !named && !d.cfg.Owes(seq) {
			copied = append(copied, seq)
		}
	}
	slices.Sort(copied)
	for _, seq := range copied[:min(len(copied), mostSettled)] {
		if remove(fs, slipFile(seq)) && d.discard(fs, d.backlog[seq]) {
			delete(d.backlog, seq)
		}
	}
}

// Settle deletes some of what the archive now has, from the backlog of a ledger that is not running. It reports whether any backlog is left.
func Settle(fs store.FS, owes func(seq uint32) bool) (left bool) {
	names, _ := fs.List() // the operator may have deleted the folder
	c := contents{disk: disk{files: map[string]bool{}, cfg: Config{Owes: owes}}}
	c.findBacklog(names)
	c.settle(fs)
	return len(c.backlog) > 0
}

// remove reports whether the file is gone.
func remove(fs store.FS, name string) bool {
	err := fs.Remove(name)
	return err == nil || errors.Is(err, os.ErrNotExist)
}
