package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/export"
	"layermesh/internal/programs/origin"
)

type exportCmd struct {
	originFlags `embed:""`

	Out        string        `short:"o" required:"" placeholder:"FILE" help:"The MP4 to write. It must not exist yet."`
	Match      uint32        `xor:"what" placeholder:"N" help:"The match's number, as in 'layermesh match list' (default: the live one, or else the last)."`
	All        bool          `xor:"what" help:"Take everything in the archive, of any match."`
	From       export.Moment `placeholder:"TIME" help:"Begin so far into the match, like 45:30, or at a date and time, like '2027-03-06 15:45'."`
	To         export.Moment `placeholder:"TIME" help:"End there."`
	Layer      int           `placeholder:"N" help:"The layer whose pictures to write; the base is 1 (default: the top one)."`
	SoundTrack string        `placeholder:"TRACK" help:"The commentary to write, by its name or language (default: the main sound)."`
	Broadcast  string        `placeholder:"NAME" help:"An earlier broadcast of this data folder (default: the current one)."`
}

func (c *exportCmd) Run(ctx context.Context, stdout io.Writer) error {
	cfg, err := c.settings()
	if err != nil {
		return err
	}
	if _, err := os.Lstat(c.Out); err == nil || c.Out == "-" {
		return fmt.Errorf("%s already exists or is not a file, and is left as it is; choose another --out", c.Out)
	}
	kept, err := origin.OpenArchive(ctx, cfg, c.Broadcast, c.Origin)
	if err != nil {
		return err
	}
	part, err := c.choose(ctx, kept)
	if err != nil {
		return err
	}
	if c.Layer < 0 || c.Layer > part.Layers() {
		return fmt.Errorf("there is no layer %d; use 1 to %d", c.Layer, part.Layers())
	}
	if err := part.ChooseSound(ctx, c.SoundTrack); err != nil {
		return err
	}
	c.Layer = cmp.Or(c.Layer, stream.MaxLayers)
	if err := c.checkRoom(part.Size(c.Layer), cfg); err != nil {
		return err
	}
	result, err := c.write(ctx, part)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s: %s of video, %.1f MB, segments %d to %d\n", c.Out, export.Clock(result.Length), float64(result.Bytes)/1e6, result.Span.First, result.Span.Last)
	for _, hole := range result.Holes {
		fmt.Fprintln(stdout, "hole:", hole)
	}
	if len(result.Holes) == 0 {
		fmt.Fprintln(stdout, "no holes")
	}
	if result.Undubbed > 0 {
		fmt.Fprintf(stdout, "%d of the %d segments lack that sound track, and have the main sound\n", result.Undubbed, result.Segments)
	}
	if kept.Alone != nil {
		fmt.Fprintf(stdout, "other members may have more, but this origin could not be asked: %v\n", kept.Alone)
	}
	return nil
}

func (c *exportCmd) choose(ctx context.Context, kept origin.Kept) (*export.Selection, error) {
	var span archive.Span
	if !c.All {
		m, err := kept.Match(c.Match)
		if err != nil {
			return nil, err
		}
		span = archive.Span{First: m.First, Last: m.Last}
	}
	part, err := export.Select(ctx, kept.Source, span)
	if errors.Is(err, export.ErrEmpty) && span.First == 0 {
		return nil, errors.New("the archive has no video of this broadcast yet")
	} else if errors.Is(err, export.ErrEmpty) {
		return nil, fmt.Errorf("%w; it keeps only the newest that fits in archive_gb", err)
	} else if err == nil && part.Trim(ctx, c.From, c.To) != nil {
		return nil, errors.New("the archive has none of that match between --from and --to; check those, or give --match or --all")
	}
	return part, err
}

// checkRoom refuses a file that would not fit, or that would push the oldest video out of an archive on the same disk.
func (c *exportCmd) checkRoom(size float64, cfg origin.Config) error {
	const sameDisk = 100e6 // two disks seldom have so nearly the same space
	free, err := store.Free(filepath.Dir(c.Out))
	if err != nil {
		return fmt.Errorf("cannot write in %s: %w", filepath.Dir(c.Out), err)
	}
	if origins, _ := store.Free(cfg.Data); math.Abs(free-origins) < sameDisk {
		free -= cfg.Reserve()
	}
	if size > free {
		return fmt.Errorf("the file needs about %.0f MB, and that disk can spare %.0f; write it to another, or export a part", size/1e6, max(free, 0)/1e6)
	}
	return nil
}

// write leaves no file unless it is whole.
func (c *exportCmd) write(ctx context.Context, part *export.Selection) (export.Result, error) {
	file, err := os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return export.Result{}, err
	}
	result, err := part.Write(ctx, c.Layer, file)
	if err = cmp.Or(err, file.Close()); err != nil {
		os.Remove(c.Out)
	}
	return result, err
}
