package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"sync"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/playlist"
)

// firstLimit is how long a playlist may take to give a segment before it is opened again, in case its variants have moved.
const firstLimit = 30 * time.Second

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
	return Opening{Pace: Playlist, Finite: !first.Live, Read: func(to demux.Sink) error {
		var tracks []demux.Track
		for _, r := range best.Sound {
			tracks = append(tracks, demux.Track{Name: r.Name, Language: r.Language, Default: r.Default})
		}
		var apart sync.WaitGroup
		if i := to.Choose(tracks); i >= 0 && best.Sound[i].Address != nil {
			// The pictures wait a little for the first of it, and after that the two lists are read apart.
			f, sound := s.follower(demux.Sound, best.Sound[i].Address), only(demux.Sound, to)
			limited, stop := context.WithTimeout(ctx, silenceLimit)
			defer stop()
			first, _ := f.Next(limited)
			apart.Go(func() { follow(ctx, f, first, sound) })
			to = only(demux.Picture, to)
		} else if len(tracks) > 0 {
			to.Choose = firstTrack
		}
		defer apart.Wait()
		return follow(ctx, s.place.followers[demux.Picture], first, to)
	}}, nil
}

func (s *Source) follower(kind demux.Kind, address *url.URL) *playlist.Follower {
	f := cmp.Or(s.place.followers[kind], &playlist.Follower{Client: s.Web, Warn: func(err error) { s.Log.Warn(err.Error()) }})
	s.place.followers[kind], f.Address = f, address
	return f
}

func follow(ctx context.Context, f *playlist.Follower, segment playlist.Segment, to demux.Sink) (err error) {
	for segments := new(demux.Segments); err == nil; segment, err = f.Next(ctx) {
		segments.Read(segment.Header, segment.Data, segment.Break, to)
	}
	return demux.Ended(err)
}

func firstTrack(tracks []demux.Track) int { return min(0, len(tracks)-1) }

func only(wanted demux.Kind, to demux.Sink) demux.Sink {
	return demux.Sink{Choose: firstTrack, Put: func(kind demux.Kind, coding *demux.Coding, data []byte) {
		if kind == wanted {
			to.Put(kind, coding, data)
		}
	}}
}
