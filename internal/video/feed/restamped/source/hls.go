package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"sync"
	"time"

	"layermesh/internal/video/feed/restamped/demux"
	"layermesh/internal/video/playlist"
)

const (
	// firstLimit is how long a playlist may take to give a segment before it is opened again, in case its variants have moved.
	firstLimit = 30 * time.Second
	// Sound that is further ahead of the pictures than mostLead is by another clock.
	mostLead = time.Minute
)

func isPlaylist(head []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \r\n"), []byte("#EXTM3U"))
}

// openPlaylist goes on from wherever the last opening had come to, in the best variant.
func (s *Source) openPlaylist(ctx context.Context, input string) (Opening, error) {
	address, err := playlist.Address(input)
	if err != nil {
		return Opening{}, err
	}
	variants, err := s.Web.Open(ctx, address)
	if err != nil {
		return Opening{}, err
	}
	best := slices.MaxFunc(variants, func(a, b playlist.Variant) int { return cmp.Compare(a.Bandwidth, b.Bandwidth) })
	limited, stop := context.WithTimeoutCause(ctx, firstLimit, errors.New("its playlist has no new segment"))
	defer stop()
	first, err := s.follower(demux.Picture, best.Address).Next(limited)
	if err != nil {
		return Opening{}, cmp.Or(context.Cause(limited), err)
	}
	return Opening{Pace: Playlist, Finite: !first.Live, Args: s.options.decoder(true), Read: func(to demux.Sink) error {
		var tracks []demux.Track
		for _, r := range best.Sound {
			tracks = append(tracks, demux.Track{Name: r.Name, Language: r.Language, Default: r.Default})
		}
		sound, muxed := make(chan []demux.Packet), demux.Segments{Choose: to.Choose}
		ctx, stop := context.WithCancel(ctx)
		var apart sync.WaitGroup
		defer apart.Wait()
		defer stop()
		i := -1
		if len(tracks) > 0 {
			i = to.Choose(tracks)
			muxed.Choose = func(own []demux.Track) int { // the first, if the one that was chosen is among them
				if i < 0 || best.Sound[i].Address != nil {
					return -1
				}
				return min(0, len(own)-1)
			}
		}
		if i >= 0 && best.Sound[i].Address != nil {
			apart.Go(func() { s.followSound(ctx, s.follower(demux.Sound, best.Sound[i].Address), sound) })
		} else {
			close(sound)
		}
		return s.readPlaylist(ctx, first, &muxed, sound, to.Put)
	}}, nil
}

func (s *Source) follower(kind demux.Kind, address *url.URL) *playlist.Follower {
	f := cmp.Or(s.place.followers[kind], &playlist.Follower{Client: s.Web, Warn: func(err error) { s.Log.Warn(err.Error()) }})
	s.place.followers[kind], f.Address = f, address
	return f
}

func (s *Source) followSound(ctx context.Context, f *playlist.Follower, to chan<- []demux.Packet) {
	defer close(to)
	segments := demux.Segments{Choose: func(tracks []demux.Track) int { return min(0, len(tracks)-1) }}
	for segment, err := f.Next(ctx); err == nil; segment, err = f.Next(ctx) {
		packets, err := segments.Read(segment.Header, segment.Data)
		if err != nil {
			s.Log.Warn("a segment of sound cannot be used", "why", err)
		}
		select {
		case to <- slices.DeleteFunc(packets, func(p demux.Packet) bool { return p.Kind != demux.Sound }):
		case <-ctx.Done():
		}
	}
}

// readPlaylist puts sound that has a list of its own among the pictures, so that it is never ahead of them. They wait only a little for it.
func (s *Source) readPlaylist(ctx context.Context, segment playlist.Segment, muxed *demux.Segments, sound <-chan []demux.Packet, put func(demux.Packet)) (err error) {
	var waiting []demux.Packet
	for begun := false; err == nil; segment, err = s.place.followers[demux.Picture].Next(ctx) {
		packets, err := muxed.Read(segment.Header, segment.Data)
		if err != nil && !begun {
			return err
		} else if err != nil {
			s.Log.Warn("a segment cannot be used", "why", err)
		}
		patience := silenceLimit
		if begun && segment.Live {
			patience = segment.Length / 2
		}
		limit, late := time.After(patience), false
		for i, p := range packets {
			for stale := i == 0 && segment.Break; ; stale = false {
				for len(waiting) > 0 && (stale || waiting[0].At <= p.At || waiting[0].At > p.At+mostLead) {
					put(waiting[0])
					waiting = waiting[1:]
				}
				if len(waiting) > 0 || sound == nil || late {
					break
				}
				var open bool
				select {
				case waiting, open = <-sound:
					if !open {
						sound = nil
					}
				case <-limit:
					late = true
				}
			}
			put(p)
		}
		begun = true
	}
	for _, p := range waiting {
		put(p)
	}
	if err == io.EOF {
		return nil
	}
	return err
}
