package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
)

// restartAfter is how long a channel that has failed waits to start again, while another is running.
const restartAfter = 2 * time.Second

// Channel is one of the broadcasts that an origin runs.
type Channel struct {
	File string // of its settings, by which messages name it
	Config
}

// LoadChannels returns an origin's first channel, whose settings are from a file unless that is "", and then its other_channels.
// It refuses channels that could not run together.
func LoadChannels(file string, first Config, environ []string) ([]Channel, error) {
	channels := []Channel{{cmp.Or(file, "the first channel"), first}}
	if len(first.OtherChannels) == 0 {
		return channels, nil
	}
	for _, path := range first.OtherChannels {
		if !filepath.IsAbs(path) {
			path = filepath.Join(filepath.Dir(file), path)
		}
		c := DefaultConfig()
		c.UploadMbps = first.UploadMbps
		if err := c.load(path, environ); err != nil {
			return nil, err
		}
		if len(c.OtherChannels) > 0 && !slices.Equal(c.OtherChannels, first.OtherChannels) {
			return nil, fmt.Errorf("%s has other_channels of its own; list them all in %s", path, channels[0].File)
		}
		if err := checkAccess(channels[0], Channel{path, c}, environ); err != nil {
			return nil, err
		}
		channels = append(channels, Channel{path, c})
	}
	return channels, checkTogether(channels)
}

// Run runs channels until the context ends, or none of them is running. One that fails beside
// another is started again. If begin is set, the first is [Options.New]. Each time that a
// channel has started and has its link, linked is called, for one channel at a time.
func Run(ctx context.Context, channels []Channel, begin bool, log io.Writer, linked func(Channel, streamlink.Link)) error {
	r, solver := &runner{linked: linked}, httpd.NewSolver()
	if len(channels) > 1 {
		r.pool = newPool(channels[0].upload(), len(channels))
	}
	all, ctx := errgroup.WithContext(ctx)
	for i, c := range channels {
		o := Options{New: begin && i == 0, Log: c.Logger(log), pool: r.pool, channel: i, solver: solver}
		if r.pool != nil {
			o.Log = o.Log.With("channel", c.File)
		}
		all.Go(func() error { return r.keepRunning(ctx, c, o) })
	}
	return all.Wait()
}

// runner is what the channels of one process have in common.
type runner struct {
	pool *pool
	down atomic.Int32 // channels that have failed, and not started since

	mu     sync.Mutex
	linked func(Channel, streamlink.Link)
}

// keepRunning returns an error only if the whole origin is to stop.
func (r *runner) keepRunning(ctx context.Context, c Channel, o Options) error {
	for down := false; ; {
		s, err := Start(ctx, c.Config, o)
		if err == nil {
			if down {
				r.down.Add(-1)
			}
			o.New, down, err = false, false, r.await(c, s)
		}
		if o.Alone = errors.Is(err, ErrGoAlone); o.Alone {
			continue
		} else if err == nil || r.pool == nil {
			return err
		}
		// To try again without --new would resume the broadcast that the operator meant to leave.
		if o.New || !down && int(r.down.Add(1)) == r.pool.channels() {
			return fmt.Errorf("%s: %w", c.File, err)
		}
		down = true
		r.pool.release(o.channel)
		o.Log.Error("this channel is not running, and will be started again", "error", err, "retry_in", restartAfter)
		select {
		case <-time.After(restartAfter):
		case <-ctx.Done():
			return nil
		}
	}
}

// await gives out a server's link, and returns why it stopped.
func (r *runner) await(c Channel, s *Server) error {
	select {
	case <-s.Linked():
		r.mu.Lock()
		r.linked(c, s.Link())
		r.mu.Unlock()
	case <-s.Done():
	}
	return s.Wait()
}
