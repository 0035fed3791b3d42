package encode

// Commentaries and subtitles, which go at the end of the base.

import (
	"context"
	"fmt"
	"time"

	"layermesh/internal/network/extras"
	"layermesh/internal/video/media"
)

// The log tells of a commentary that the feed has lacked for lackedFor.
const lackedFor = 4 * time.Second

// voice is the worker of a commentary. It is started when the feed first has one, and runs from then on.
type voice struct {
	*worker
	spare  int           // packets that come before its first segment's; only for gathering
	lacked time.Duration // likewise
}

// others is what a segment has of them. Its first frame says which tracks there are.
type others struct {
	labels    []extras.Label
	voices    []*voice
	heard     [extras.MaxCommentaries]bool
	subtitles []media.Subtitles
}

// begin returns those of the n'th segment, given its first frame.
func (e *encoder) begin(ctx context.Context, n int64, f media.Frame) (others, error) {
	for len(e.voices) < len(f.Commentaries) {
		// Its packets must begin where the main sound's do. The very first only primes the decoder.
		lead := e.cadence.Ticks(n*int64(e.cadence.Frames), media.SampleRate) % media.PacketSamples
		v := &voice{worker: e.startSound(), spare: 1 + int(min(lead, 1))}
		e.voices = append(e.voices, v)
		if err := send(ctx, v.in, make([]byte, lead*media.SampleLen)); err != nil {
			return others{}, err
		}
	}
	o := others{labels: f.Labels, voices: e.voices}
	for _, line := range f.Subtitles {
		o.subtitles = append(o.subtitles, media.Subtitles{Label: line.Label})
	}
	return o, nil
}

// dealOthers takes the i'th frame of the n'th segment.
func (e *encoder) dealOthers(ctx context.Context, o *others, f media.Frame, n int64, i int) error {
	for k, v := range o.voices {
		var sound []byte
		if k < len(f.Commentaries) && k+1 < len(o.labels) && f.Labels[k+1] == o.labels[k+1] {
			sound = f.Commentaries[k]
		}
		o.heard[k] = o.heard[k] || sound != nil
		if err := send(ctx, v.in, e.soundOf(media.Frame{Sound: sound}, n*int64(e.cadence.Frames)+int64(i))); err != nil {
			return err
		}
	}
	from, to := time.Duration(e.cadence.Ticks(int64(i), int64(time.Second))), time.Duration(e.cadence.Ticks(int64(i+1), int64(time.Second)))
	for k, line := range f.Subtitles[:min(len(f.Subtitles), len(o.subtitles))] {
		if track := &o.subtitles[k]; line.Label == track.Label {
			track.Show(media.Cue{From: from, To: to, Text: line.Text})
		}
	}
	return nil
}

// appendOthers adds them to the n'th segment's base, whose main sound is given.
func (e *encoder) appendOthers(ctx context.Context, base []byte, n int64, o others, main media.Track) ([]byte, error) {
	if len(o.labels) > 1 {
		base = media.AppendSound(base, o.labels[0], nil)
	}
	for k, v := range o.voices {
		t, err := v.take(ctx, v.spare+len(main.Samples))
		if err != nil {
			return nil, fmt.Errorf("cannot encode a commentary: %w", err)
		}
		t, v.spare = timeSound(media.Track{Codec: t.Codec, Samples: t.Samples[v.spare:]}, main.Start), 0
		if k+1 >= len(o.labels) {
			continue
		}
		var track []byte
		if e.noteLack(v, o.labels[k+1], o.heard[k]); o.heard[k] {
			if track, err = t.Append(nil, uint32(n+1)); err != nil {
				return nil, err
			}
		}
		base = media.AppendSound(base, o.labels[k+1], track)
	}
	for _, track := range o.subtitles {
		var dropped int
		if base, dropped = track.Append(base); dropped > 0 {
			e.log.Warn("some subtitles are left out, since a segment has no room for them", "subtitles", track.Name, "most_bytes", media.MostTextLen)
		}
	}
	return base, nil
}

func (e *encoder) noteLack(v *voice, l extras.Label, heard bool) {
	was := v.lacked >= lackedFor
	if v.lacked += e.cadence.Length; heard {
		v.lacked = 0
	}
	if is := v.lacked >= lackedFor; is && !was {
		e.log.Warn("a commentary is not coming, so its listeners hear the main sound", "commentary", l.Name)
	} else if was && !is {
		e.log.Info("a commentary is back", "commentary", l.Name)
	}
}

// sounds returns the workers of the main sound and of the commentaries.
func (e *encoder) sounds() []*worker {
	all := []*worker{e.sound}
	for _, v := range e.voices {
		all = append(all, v.worker)
	}
	return all
}
