package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/export"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
)

type exportCmd struct {
	originFlags `embed:""`

	Out       string        `short:"o" required:"" placeholder:"FILE" help:"The MP4 to write. It must not exist yet."`
	Match     uint32        `xor:"what" placeholder:"N" help:"The match's number, as in 'layermesh match list' (default: the live one, or else the last)."`
	All       bool          `xor:"what" help:"Take everything in the archive, of any match."`
	From      export.Moment `placeholder:"TIME" help:"Begin so far into the match, like 45:30, or at a date and time, like '2027-03-06 15:45'."`
	To        export.Moment `placeholder:"TIME" help:"End there."`
	Layer     int           `placeholder:"N" help:"The layer whose pictures to write; the base is 1 (default: the top one)."`
	Broadcast string        `placeholder:"NAME" help:"An earlier broadcast of this data folder (default: the current one)."`
}

func (c *exportCmd) Run(ctx context.Context, stdout io.Writer) error {
	cfg, err := c.settings()
	if err != nil {
		return err
	}
	if _, err := os.Lstat(c.Out); err == nil || c.Out == "-" {
		return fmt.Errorf("%s already exists or is not a file, and is left as it is; choose another --out", c.Out)
	}
	kept, err := c.open(ctx, cfg)
	if err != nil {
		return err
	}
	result, err := c.export(ctx, cfg, kept)
	if err != nil && kept.Partial != nil {
		return fmt.Errorf("%w; other members may have more: %w", err, kept.Partial)
	} else if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s: %s of video, %.1f MB, segments %d to %d\n", c.Out, export.Clock(result.Length), float64(result.Bytes)/1e6, result.Span.First, result.Span.Last)
	c.nameMatch(stdout, kept)
	for _, l := range result.Commentaries {
		fmt.Fprintf(stdout, "commentary: %s (%s)\n", l.Name, l.Language)
	}
	for _, l := range result.Subtitles {
		fmt.Fprintf(stdout, "subtitles: %s (%s)\n", l.Name, l.Language)
	}
	for _, hole := range result.Holes {
		fmt.Fprintln(stdout, "hole:", hole)
	}
	if verdict := c.verdict(kept, result); verdict != "" {
		fmt.Fprintln(stdout, verdict)
	}
	if kept.At == 0 && kept.Count == 0 && !c.All {
		fmt.Fprintln(stdout, "the list of this broadcast's matches has been lost, so this is all of its video")
	}
	return nil
}

// nameMatch says which was written, if the operator may take it for the live one.
func (c *exportCmd) nameMatch(stdout io.Writer, kept library.Kept) {
	if live, is := kept.Whole().Live(); is && live.First == 0 && c.Match == 0 && !c.All {
		m, _ := kept.Match(0) // it has just been exported
		fmt.Fprintf(stdout, "this is match %d, %q, since the live one has had no video yet\n", m.ID, m.Title)
	}
}

func (c *exportCmd) open(ctx context.Context, cfg settings.Config) (library.Kept, error) {
	kept, err := library.OpenMatch(ctx, cfg, c.Broadcast, c.Origin, c.Match)
	if c.Broadcast == "" && kept.Last.Seq == 0 && tally.CarriedAsIs(cfg) {
		err = errors.New("this channel carries a stream as it is, and keeps none of it; take the recording from your own packager")
	}
	return kept, err
}

// verdict says whether the file and its holes are all that there was. It is empty if they are, and there are holes.
func (c *exportCmd) verdict(kept library.Kept, result export.Result) string {
	settled := kept.Fresh || c.Match != 0 && result.Unproved == nil
	switch {
	case kept.Partial != nil && (result.Lacks() || !settled):
		return fmt.Sprint("other members may have more: ", kept.Partial)
	case result.Unproved != nil:
		return fmt.Sprint("not known to be whole: ", result.Unproved)
	case len(result.Holes) > 0:
		return ""
	case result.Open:
		return "no holes so far, but the match has not finished"
	}
	return "no holes"
}

// export writes the file.
func (c *exportCmd) export(ctx context.Context, cfg settings.Config, kept library.Kept) (result export.Result, err error) {
	var m programme.Match
	if !c.All {
		if m, err = kept.Match(c.Match); err != nil {
			return result, err
		}
	}
	part, err := c.choose(ctx, kept, m)
	if err != nil {
		return result, err
	}
	layer := cmp.Or(max(c.Layer, 0), stream.MaxLayers)
	if layers, size := part.Measure(ctx, layer); c.Layer < 0 || c.Layer > layers {
		return result, fmt.Errorf("there is no layer %d; use 1 to %d", c.Layer, layers)
	} else if err := c.checkRoom(size, cfg); err != nil {
		return result, err
	}
	return c.write(ctx, part, layer, cfg)
}

func (c *exportCmd) choose(ctx context.Context, kept library.Kept, m programme.Match) (*export.Selection, error) {
	part, err := export.Select(ctx, kept.Stock, kept.Read, m)
	if err != nil && kept.Last.Seq == 0 {
		return nil, errors.New("the archive has no video of this broadcast yet")
	} else if err != nil {
		return nil, fmt.Errorf("%w; it keeps only the newest that fits in archive_gb, and what a lost disk had is gone", err)
	} else if err = part.Trim(ctx, c.From, c.To); errors.Is(err, export.ErrEmpty) {
		return nil, errors.New("the archive has none of that match between --from and --to; check those, or give --match or --all")
	}
	return part, err
}

// roomIn is replaced by a test, which cannot fill a disk.
var roomIn = library.RoomIn

// checkRoom refuses so many more bytes if they would not fit, or would leave the origin too little of the same disk to record on.
func (c *exportCmd) checkRoom(size float64, cfg settings.Config) error {
	free, err := roomIn(filepath.Dir(c.Out), cfg)
	if err != nil {
		return fmt.Errorf("cannot write in %s: %w", filepath.Dir(c.Out), err)
	} else if size > free && size == 0 {
		return errors.New("that disk has no more to spare; write the file to another, or export a part")
	} else if size > free {
		return fmt.Errorf("the file needs about %.0f MB, and that disk can spare %.0f; write it to another, or export a part", size/1e6, max(free, 0)/1e6)
	}
	return nil
}

// watchedFile checks at each sync that there is still room, since something else may be taking it too.
type watchedFile struct {
	*os.File
	check func() error
}

func (f watchedFile) Sync() error { return cmp.Or(f.File.Sync(), f.check()) }

// write leaves no file unless it is whole.
func (c *exportCmd) write(ctx context.Context, part *export.Selection, layer int, cfg settings.Config) (export.Result, error) {
	file, err := os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return export.Result{}, err
	}
	result, err := part.Write(ctx, layer, watchedFile{file, func() error { return c.checkRoom(0, cfg) }})
	if err = cmp.Or(err, file.Close()); err != nil {
		os.Remove(c.Out)
	}
	return result, err
}
