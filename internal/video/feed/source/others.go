package source

// A ladder's commentaries and subtitles each have a list, and a goroutine, of their own. The pictures never wait for those.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/subtitle"
	"layermesh/internal/video/timeline"
)

// followOthers starts on those that are wanted of a variant, whose pictures are about to be read.
func (s *Source) followOthers(ctx context.Context, v playlist.Variant, to demux.Sink) {
	leader := *s.place.followers[demux.Picture] // as it is now
	for i, r := range v.Sound {
		if to.Comment == nil || !r.IsApart() {
			continue
		} else if put := to.Comment(i, true); put != nil {
			f, segments, choose := s.commentary(fmt.Sprint(r.Identity), r), demux.Beside(to.Line), s.within(v, r)
			s.others.Go(func() {
				defer put(nil, nil)
				first, err := f.Beside(ctx, &leader)
				if err == nil {
					err = follow(ctx, f, first, segments, demux.SoundTo(choose, put))
				}
				s.giveUp(ctx, "commentary", r, demux.Ended(err))
			})
		}
	}
	s.followSubtitles(ctx, v, &leader, to)
}

// commentary returns the follower of one, which keeps its place from one opening to the next.
func (s *Source) commentary(key string, r playlist.Rendition) *playlist.Follower {
	if s.place.commentaries == nil {
		s.place.commentaries = map[string]*playlist.Follower{}
	}
	if s.place.commentaries[key] == nil {
		s.place.commentaries[key] = s.followOther("commentary", r)
	}
	return s.place.commentaries[key]
}

func (s *Source) followOther(kind string, r playlist.Rendition) *playlist.Follower {
	f := s.ladder.Follow(r.Track())
	f.Warn = func(err error) { s.Log.Warn(err.Error(), kind, r.Name+" "+r.Language) }
	return f
}

func (s *Source) giveUp(ctx context.Context, kind string, r playlist.Rendition, why error) {
	if why != nil && ctx.Err() == nil {
		s.Log.Warn("a track cannot be carried, and the broadcast goes on without it", kind, r.Name+" "+r.Language, "why", why)
	}
}

// followSubtitles is given the pictures' follower, unless those are one file.
func (s *Source) followSubtitles(ctx context.Context, v playlist.Variant, leader *playlist.Follower, to demux.Sink) {
	if to.Subtitle == nil {
		return
	}
	var tracks []demux.Track
	for _, r := range v.Subtitles {
		tracks = append(tracks, demux.Track{Track: r.Identity})
		if strings.Contains(r.Format(), "stpp") || strings.Contains(r.Format(), "ttml") {
			tracks[len(tracks)-1].Fault = "TTML is not read; ask for WebVTT"
		}
	}
	for i, q := range to.Subtitle(tracks) {
		if r := v.Subtitles[i]; q != nil {
			s.others.Go(func() {
				defer q.End()
				s.giveUp(ctx, "subtitles", r, demux.Ended(s.readSubtitles(ctx, r, leader, to.Line, q)))
			})
		}
	}
}

func (s *Source) readSubtitles(ctx context.Context, r playlist.Rendition, leader *playlist.Follower,
	line *timeline.Line, to *subtitle.Queue) (err error) {
	var segment playlist.Segment
	f := s.followOther("subtitles", r)
	switch {
	case r.File != nil:
		segment.Data, err = s.ladder.Fetch(ctx, r.File)
	case leader != nil:
		segment, err = f.Beside(ctx, leader)
	default:
		segment, err = f.Next(ctx)
	}
	place := textPlace{}
	if line != nil && r.File == nil {
		place.track = line.Subtitles()
	}
	for warned := false; err == nil; segment, err = f.Next(ctx) {
		cues, unread := subtitle.Parse(segment.Header, segment.Data)
		if unread != nil && !warned {
			s.Log.Warn("some subtitles are left out", "subtitles", r.Name+" "+r.Language, "why", unread)
		}
		if to.Add(ctx, place.move(segment, cues)...); r.File != nil {
			return nil
		}
		if warned = unread != nil; place.track != nil {
			to.Reach(place.track.Reached())
		} else { // its segments' times are not known
			to.End()
		}
	}
	return err
}

// textPlace is that of a list of subtitles on the timeline.
type textPlace struct {
	track *timeline.Track // unless there is no timeline, or they are one file
	last  subtitle.Cue
	shift int64
}

// move returns a segment's cues with their times on the timeline. Only a new one says where it is, since each is repeated
// for as long as it lasts.
func (p *textPlace) move(s playlist.Segment, cues []subtitle.Cue) []subtitle.Cue {
	cues = slices.DeleteFunc(cues, func(c subtitle.Cue) bool { return c.Text == "" })
	offset := timeline.Ticks(s.Offset)
	if p.track != nil {
		p.track.Begin(demux.SeamOf(s))
	}
	if n := len(cues); p.track != nil && n > 0 && (cues[n-1] != p.last || s.Break) {
		p.last, p.shift = cues[n-1], p.track.Shift(cues[n-1].From+offset, 0, func() {})
	}
	for i := range cues {
		cues[i].From += offset + p.shift
		cues[i].To += offset + p.shift
	}
	return cues
}
