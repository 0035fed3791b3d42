package source

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"os"
	"sync"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
)

// A playlist that gives no segment within firstLimit is opened again, so that the log says so.
const firstLimit = 30 * time.Second

func isLadder(head []byte) bool { return playlist.IsHLS(head) || playlist.IsDASH(head) }

func (s *Source) newLadder(address *url.URL) *playlist.Ladder {
	report := func(message string) { s.Log.Warn(message) }
	return playlist.NewLadder(&s.Web, address, playlist.Options{DASH: true, Subtitles: true, Live: s.Live, Film: s.Film || s.Replay,
		From: s.Part().From, Decrypt: s.Decrypt, Report: report})
}

// vet refuses a file that ffmpeg is to open by itself, if that is a ladder which ffmpeg would decrypt unasked.
func (s *Source) vet(ctx context.Context, name string) error {
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	address, _ := playlist.Address(name)
	ladder := s.newLadder(address)
	err := ladder.Read(ctx)
	for _, v := range ladder.Variants() {
		err = errors.Join(err, ladder.Check(ctx, v.Track()))
		for _, r := range v.Sound {
			if r.IsApart() {
				err = errors.Join(err, ladder.Check(ctx, r.Track()))
			}
		}
	}
	if errors.Is(err, playlist.ErrEncrypted) {
		return Refusal{playlist.ErrEncrypted}
	}
	return nil
}

// openLadder has the source's ladder read, and goes on from wherever the last opening had come to.
func (s *Source) openLadder(ctx context.Context, address *url.URL, read func(*playlist.Ladder) error) (Opening, error) {
	s.options.take("-f") // which is not that of its segments
	ladder := s.ladder
	if ladder == nil {
		ladder = s.newLadder(address)
	}
	err := read(ladder)
	if playlist.IsRefusal(err) {
		return Opening{}, Refusal{err}
	}
	if err != nil {
		return Opening{}, unreadError{err}
	}
	if s.ladder == nil && ladder.Best().HDR {
		s.Log.Warn("the ladder has only HDR, which is not converted, so its colours will be wrong; ask for a variant in SDR")
	}
	s.ladder = ladder
	if best := ladder.Best(); best.File != nil {
		return s.openTracks(ctx, best)
	}
	return s.resume(ctx)
}

// final makes a ladder's refusal the source's.
func final(err error) error {
	if playlist.IsRefusal(err) {
		return Refusal{err}
	}
	return err
}

// resume waits for the next segment of the best variant.
func (s *Source) resume(ctx context.Context) (Opening, error) {
	s.others.Wait()
	for kind, f := range s.place.followers {
		if f != nil {
			s.place.opened[kind] = new(*f)
		}
	}
	limited, stop := context.WithTimeoutCause(ctx, firstLimit, errors.New("its playlist has no new segment"))
	defer stop()
	first, err := s.follower(demux.Picture, playlist.BestTrack()).Resume(limited)
	if !s.Remote && (first.Live || limited.Err() != nil) {
		s.Remote = true
	}
	if err != nil {
		return Opening{}, cmp.Or(context.Cause(limited), final(err))
	}
	best := s.ladder.Best()
	return Opening{Pace: Playlist, Finite: !first.Live, Stride: first.Longest, Into: first.Into, Lost: max(first.Lost, 0),
		Read: func(to demux.Sink) error {
			to.Line = cmp.Or(to.Line, timeline.New())
			defer to.Line.End()
			context.AfterFunc(ctx, to.Line.End)
			i := -1
			if len(best.Sound) > 0 {
				i = to.Choose(tracksOf(best))
			}
			if i >= 0 && best.Sound[i].IsApart() {
				return s.readApart(ctx, first, best, best.Sound[i], to)
			}
			if s.followOthers(ctx, best, to); len(best.Sound) > 0 {
				to.Choose, to.Comment = noTrack, nil
			}
			if i >= 0 {
				to.Choose = s.within(best, best.Sound[i])
			}
			return follow(ctx, s.place.followers[demux.Picture], first, demux.Leading(to.Line), to)
		}}, nil
}

// readApart has the pictures wait a little for the first of their sound. After that, each list is read by itself.
func (s *Source) readApart(ctx context.Context, first playlist.Segment, v playlist.Variant, sound playlist.Rendition, to demux.Sink) error {
	pictures, f := s.place.followers[demux.Picture], s.follower(demux.Sound, sound.Track())
	s.followOthers(ctx, v, to)
	limited, stop := context.WithTimeout(ctx, silenceLimit)
	defer stop()
	firstSound, err := f.Beside(limited, pictures)
	if playlist.IsRefusal(err) {
		return Refusal{err}
	}
	var apart sync.WaitGroup
	defer apart.Wait()
	apart.Go(func() {
		var err error
		if firstSound.Data == nil { // it is late
			firstSound, err = f.Next(ctx)
		}
		if err == nil {
			err = follow(ctx, f, firstSound, demux.Beside(to.Line), only(demux.Sound, s.within(v, sound), to))
		}
		if playlist.IsRefusal(err) {
			s.Log.Error("the sound's playlist cannot be used", "why", err)
		}
	})
	return follow(ctx, pictures, first, demux.Leading(to.Line), only(demux.Picture, noTrack, to))
}

func tracksOf(v playlist.Variant) (tracks []demux.Track) {
	for _, r := range v.Sound {
		tracks = append(tracks, demux.Track{Track: r.Identity, Default: r.Default})
		if !r.IsApart() {
			tracks[len(tracks)-1].Fault = "it has no list of its own"
		}
	}
	return tracks
}

// openTracks is for a film that has a file for each track.
func (s *Source) openTracks(ctx context.Context, v playlist.Variant) (Opening, error) {
	if s.place.edition != (edition{}) && s.place.played == s.place.edition {
		return Opening{}, io.EOF
	}
	open := func(address *url.URL) (Opening, error) {
		if address.Scheme == "file" {
			return s.seeking("file", "file:"+address.Host+address.Path), nil
		}
		return s.lend(ctx, download{address: address})
	}
	o, err := open(v.File)
	o.Coding = demux.Clipped(v.Clip)
	for _, r := range v.Sound {
		sound, failure := open(r.File)
		sound.Coding = demux.Clipped(r.Clip)
		o.Sounds, err = append(o.Sounds, sound), cmp.Or(err, failure)
	}
	o.Tracks, o.Words = tracksOf(v), func(to demux.Sink) { s.followSubtitles(ctx, v, nil, to) }
	return o, err
}

func (s *Source) follower(kind demux.Kind, track playlist.Track) *playlist.Follower {
	if s.place.followers[kind] == nil {
		f := s.ladder.Follow(track)
		f.Warn = func(err error) { s.Log.Warn(err.Error()) }
		s.place.followers[kind] = f
	}
	return s.place.followers[kind]
}

func follow(ctx context.Context, f *playlist.Follower, segment playlist.Segment, segments *demux.Segments, to demux.Sink) (err error) {
	for ; err == nil; segment, err = f.Next(ctx) {
		segments.Read(segment, to)
	}
	segments.End()
	return demux.Ended(err)
}

func noTrack([]demux.Track) int { return -1 }

// within returns what chooses a rendition from the tracks in its segments, in this opening and any later one.
func (s *Source) within(v playlist.Variant, r playlist.Rendition) func([]demux.Track) int {
	if s.held == nil {
		s.held = map[playlist.Identity]func([]demux.Track) int{}
	}
	if s.held[r.Identity] == nil {
		s.held[r.Identity] = demux.Hold(false, func(tracks []demux.Track) int { return demux.Within(tracks, v.Sound, r) })
	}
	return s.held[r.Identity]
}

func only(wanted demux.Kind, choose func([]demux.Track) int, to demux.Sink) demux.Sink {
	if wanted != demux.Picture {
		to.Came = nil
	}
	if wanted != demux.Picture && to.Cues != nil {
		own := new(timed.Queue)
		to.Cues.Merge(own)
		to.Cues = own
	}
	return demux.Sink{Choose: choose, Note: to.Note, Cues: to.Cues, Came: to.Came,
		Put: func(kind demux.Kind, coding *demux.Coding, data []byte) {
			if kind == wanted {
				to.Put(kind, coding, data)
			}
		}}
}
