package feed

// The tracks that go beside the pictures and the main sound. None of them may hold those up for long, or end them.

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"layermesh/internal/network/extras"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/media"
	"layermesh/internal/video/subtitle"
	"layermesh/internal/video/timed"
)

// While no clock is running, a film's frame waits up to cueWait for its subtitles.
const cueWait = 3 * time.Second

// textCodecs are those of subtitles from which ffmpeg can take words. The rest are pictures.
var textCodecs = strings.Fields("subrip srt ass ssa mov_text webvtt text")

var codecLine = regexp.MustCompile(`(?m)^#codec_id \d+: (\S+)`)

// subtitles is the tracks that are carried, and their cues.
type subtitles struct {
	labels []extras.Label
	queues []*subtitle.Queue
}

// comment implements [demux.Sink.Comment]. A commentary that shares its reader with the pictures loses what its decoder has no room for.
func (r *run) comment(index int, apart bool) func(*demux.Coding, []byte) {
	n := 1 + slices.Index(r.commentaries(), index)
	if n == 0 {
		return nil
	}
	kind := demux.Sound + demux.Kind(n)
	t := &r.tracks[kind]
	if t.apart = apart; apart && r.Finite {
		t.expect(r.ctx)
	}
	return func(coding *demux.Coding, data []byte) {
		if (coding == nil || !r.skips(kind, coding)) && (apart || len(t.coded) < cap(t.coded)) {
			send(r.ctx, t.coded, piece{coding, data, r.Clock.Now()})
		}
	}
}

// expect has the pacer wait for a track, unless its decoder has ended, as it does when the run is stopped.
func (t *track) expect(ctx context.Context) {
	t.ending.Lock()
	defer t.ending.Unlock()
	if !t.ended {
		send(ctx, t.decoded, block{expected: true})
	}
}

// end says that the track's decoder has given all that it will.
func (t *track) end() {
	t.ending.Lock()
	defer t.ending.Unlock()
	t.ended = true
	close(t.decoded)
}

// decodeCommentaries starts a decoder for each in an input that ffmpeg opens.
func (r *run) decodeCommentaries(start func(demux.Kind, func() error)) {
	for n, index := range r.commentaries() {
		if index < 0 {
			continue
		}
		kind := demux.Sound + demux.Kind(n+1)
		from, stream := r.Opening, fmt.Sprint("a:", index)
		if len(r.Sounds) > 0 {
			from, stream = r.Sounds[index], "a:0"
		}
		r.tracks[kind].decoded <- block{expected: true}
		start(kind, func() error {
			args := slices.Concat([]string{"-copyts"}, from.Args, r.soundOptions(stream))
			if err := r.ffmpeg(r.ctx, kind, args, from.Coding, tell(from)); err != nil {
				r.failed(kind, err)
			}
			return nil
		})
	}
}

// subtitle implements [demux.Sink.Subtitle].
func (r *run) subtitle(tracks []demux.Track) []*subtitle.Queue {
	labels, indexes := r.pickSubtitles(tracks)
	s, queues := subtitles{labels: labels}, make([]*subtitle.Queue, len(tracks))
	for _, i := range indexes {
		queues[i] = subtitle.NewQueue()
		s.queues = append(s.queues, queues[i])
	}
	r.words.Store(&s)
	return queues
}

// note implements [demux.Sink.Note].
func (r *run) note(message string) {
	if _, said := r.noted.LoadOrStore(message, true); !said {
		r.log.Warn(message)
	}
}

// readOutput has ffmpeg write something of an input that it opens.
func (r *run) readOutput(before []string, options string, read func(io.Reader)) {
	if p, err := r.FFmpeg.Start(r.ctx, slices.Concat(before, []string{"-analyzeduration", "500000"}, r.Args, strings.Fields(options), []string{"pipe:1"})...); err == nil {
		defer p.Wait()
		go func() { tell(r.Opening)(r.ctx, p.In); p.In.Close() }()
		read(bufio.NewReader(p.Out))
	}
}

// listSubtitles returns those in such an input. Only words can be written in Matroska whatever their codec, so the rest get no names.
func (r *run) listSubtitles() (tracks []demux.Track) {
	var words []int
	r.readOutput(nil, "-map 0:s -c copy -t 0 -f framecrc", func(out io.Reader) {
		list, _ := io.ReadAll(out)
		for i, m := range codecLine.FindAllStringSubmatch(string(list), -1) {
			if tracks = append(tracks, demux.Track{Fault: m[1] + " is not text"}); slices.Contains(textCodecs, m[1]) {
				words = append(words, i)
			}
		}
	})
	if len(words) > 0 {
		r.readOutput(nil, asText(words)+" -t 0", func(out io.Reader) {
			found, _ := demux.ReadMatroska(out, func(demux.Output, int64, []byte) {})
			for i, t := range found[:min(len(found), len(words))] {
				tracks[words[i]] = t.Track
			}
		})
	}
	return tracks
}

func asText(streams []int) (options string) {
	for _, i := range streams {
		options += fmt.Sprint("-map 0:s:", i, " ")
	}
	return options + "-c:s text " + asMatroska
}

// decodeSubtitles finds those of an input that ffmpeg opens, and starts to read them.
func (r *run) decodeSubtitles(running *sync.WaitGroup) {
	if r.Words != nil {
		r.Words(demux.Sink{Subtitle: r.subtitle})
		return
	}
	var streams []int
	var queues []*subtitle.Queue
	for i, q := range r.subtitle(r.listSubtitles()) {
		if q != nil {
			streams, queues = append(streams, i), append(queues, q)
		}
	}
	if len(queues) == 0 {
		return
	}
	running.Go(func() {
		for _, q := range queues {
			defer q.End()
		}
		r.readOutput([]string{"-copyts"}, asText(streams), func(out io.Reader) {
			demux.ReadMatroska(out, func(t demux.Output, ms int64, data []byte) { // damage ends only the subtitles
				const perMs = timed.Second / 1000
				from := (ms - zeroMs) * perMs
				queues[t.Index].Add(r.ctx, subtitle.Cue{From: from, To: from + t.Length*perMs, Text: media.PlainText(string(data))})
				for _, q := range queues { // they are all read in the order of their times
					q.Reach(from)
				}
			})
		})
	})
}

// furnish gives a frame its commentaries and its subtitles. Its times are in samples.
func (r *run) furnish(p *pacer, f *media.Frame, from, to int64) {
	if labels := r.labels.Load(); labels != nil && len(*labels) > 1 {
		f.Labels, f.Commentaries = *labels, p.comment(len(*labels)-1, from, to)
	}
	s := r.words.Load()
	if s == nil {
		return
	}
	at := ticks((from + to) / 2)
	for i, q := range s.queues {
		if r.Finite && p.patience == hurriedPatience && !q.Has(at) {
			patient, stop := r.Clock.WithTimeout(r.ctx, cueWait)
			q.Await(patient, at)
			stop()
		}
		f.Subtitles = append(f.Subtitles, media.Line{Label: s.labels[i], Text: q.At(at)})
	}
}

// read has the source put its tracks, says how that ended, and then ends those that it reads together.
func (r *run) read(ended chan<- error) {
	ended <- r.Read(demux.Sink{Put: r.put, Choose: r.choose, Comment: r.comment, Subtitle: r.subtitle, Note: r.note,
		Cues: &r.cues, Line: r.line, Came: &r.came})
	r.allRead.Store(true)
	for kind := range r.tracks {
		if !r.tracks[kind].apart {
			close(r.tracks[kind].coded)
		}
	}
}

// play gives the pacer all the tracks.
func (r *run) play(p *pacer) {
	var decoded []<-chan block
	for kind := range r.tracks {
		decoded = append(decoded, r.tracks[kind].decoded)
	}
	p.furnish = func(f *media.Frame, from, to int64) { r.furnish(p, f, from, to) }
	p.play(r.ctx, decoded[demux.Picture], decoded[demux.Sound], decoded[demux.Sound+1:]...)
}

// failed takes the reason that a decoder of sound has ended.
func (r *run) failed(kind demux.Kind, why error) {
	if kind == demux.Sound {
		r.soundFailure.Store(&why)
	} else if _, said := r.noted.LoadOrStore(kind, true); !said && r.ctx.Err() == nil {
		r.log.Warn("a commentary cannot be decoded", "commentary", int(kind-demux.Sound), "why", why)
	}
}
