package feed

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/network/node"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

const (
	// mostPieces of a track may wait for its decoder. That is how far apart in a film its pictures and sound may be stored: 32 MB or more.
	// A feed that cannot wait comes a packet at a time.
	mostPieces, mostPackets = 512, 1 << 14
	// mostBehind is how long the pictures of a feed that cannot wait may do so.
	mostBehind = 5 * time.Second
	// zeroMs is added to every time, since a feed's may go back to before its first, and Matroska's cannot be negative.
	zeroMs = 10_000_000_000
	// tsWrap is when a transport stream's clock begins again, in samples. ffmpeg counts on from there, but only if it has seen that happen.
	tsWrap = (1 << 33) * media.SampleRate / 90_000
	// captionSlack, in samples, is more than the rounding of captions' times.
	captionSlack = 6 * samplesPerMs
	// ffmpeg writes no packet with an earlier time of decoding than the last, so one that strayed ahead would take
	// all the rest with it. Matroska keeps only the time of showing, so the other is made a mere count.
	counted = "setts=pts=PTS:dts=(N-1e11)/TB"
)

// run is the decoding of one opening. Each track has a decoder of its own, so that none can hold up another.
type run struct {
	*feed
	source.Opening
	ctx, call    context.Context // to end the call alone lets the decoders finish what they have
	stop, hangUp context.CancelCauseFunc
	tracks       []*track    // by kind
	gained       atomic.Bool // a sound track has just been listed
	jammed       atomic.Bool // the source is waiting for room for its sound
}

type track struct {
	coded   chan piece
	begun   atomic.Bool
	sieve   sieve
	decoded chan block
	failure error
}

type piece struct {
	coding *demux.Coding
	data   []byte
	came   time.Time
}

// decode gives the pacer all that there is in the opening, and then ends that.
func (r *run) decode(p *pacer) error {
	// What can be opened only once, as a device or live DASH, has one ffmpeg for all. That cannot be kept waiting for just one track.
	together, running := r.Read == nil && !r.Finite, sync.WaitGroup{}
	ahead := map[bool][]int{false: {2, 1 << 10}, true: {MostFPS / 2, 1 << 14}}[together] // of pictures, and of sound
	sink, ears := demux.Sink{Put: r.put, Choose: r.choose, Cues: new(timed.Queue)}, []*ear(nil)
	for kind := range demux.Sound + demux.Kind(len(r.soundNames())) {
		t := &track{coded: make(chan piece, map[bool]int{false: mostPieces, true: mostPackets}[r.Pace == source.Pushed]), decoded: make(chan block, ahead[min(kind, demux.Sound)])}
		t.sieve = sieve{pass: func(b block) { node.Send(r.ctx, t.decoded, b) }, onward: together && r.Pace == source.Playlist}
		r.tracks, sink.Kinds = append(r.tracks, t), append(sink.Kinds, kind)
		ears = append(ears, &ear{sounds: t.decoded, expected: r.Read == nil && r.Finite})
	}
	read, decode := make(chan error, 1), r.follow
	switch {
	case r.Read != nil:
		go func() {
			read <- r.Read(sink)
			for _, t := range r.tracks {
				close(t.coded)
			}
		}()
	case together:
		once := sync.OnceValue(func() error { return r.ffmpeg(r.Args, new(demux.Coding), nil, sink.Kinds...) })
		decode = func(demux.Kind) error { return once() }
	default:
		chosen, args := r.choose(r.list()), append([]string{"-copyts"}, r.Args...)
		decode = func(kind demux.Kind) error {
			return r.ffmpeg(args, &demux.Coding{Stream: fmt.Sprint([]string{"v:", "a:"}[min(kind, demux.Sound)], chosen[kind])}, nil, kind)
		}
	}
	for kind, t := range r.tracks {
		running.Go(func() {
			t.failure = decode(demux.Kind(kind))
			t.sieve.flush()
			close(t.decoded)
		})
	}
	p.play(r.ctx, r.tracks[demux.Picture].decoded, sink.Cues, ears[demux.Sound:]...)
	why := context.Cause(r.call)
	if len(read) > 0 {
		why = cmp.Or(why, <-read)
	} else if r.Read != nil && r.Pace == source.Playlist { // which must be left as it is for the next opening
		defer func() { <-read }()
	}
	r.stop(nil)
	if running.Wait(); (why == nil || why == errStalled) && r.tracks[demux.Sound].begun.Load() && !r.tracks[demux.Picture].begun.Load() {
		return errNoPicture
	}
	return cmp.Or(why, r.tracks[demux.Picture].failure)
}

func (r *run) put(kind demux.Kind, coding *demux.Coding, data []byte) {
	r.tracks[kind].begun.Store(true)
	r.jammed.Store(kind != demux.Picture)
	defer r.jammed.Store(false)
	node.Send(r.ctx, r.tracks[kind].coded, piece{coding, data, time.Now()})
}

// take returns the next piece, which has no coding if there are no more.
func (t *track) take(ctx context.Context) (p piece) {
	select {
	case p = <-t.coded:
	case <-ctx.Done():
	}
	return p
}

// follow runs a decoder for each coding of a track in turn, and another if one fails.
func (r *run) follow(kind demux.Kind) (err error) {
	t := r.tracks[kind]
	for p := t.take(r.ctx); p.coding != nil && r.ctx.Err() == nil; {
		coding, input := p.coding, append([]string{"-copyts", "-protocol_whitelist", "pipe"}, r.source.Decoding(p.coding.Format)...)
		if kind != demux.Picture {
			if coding.Format != "" { // so there is no other track to be found
				input = append([]string{"-analyzeduration", "1"}, input...)
			}
			node.Send(r.ctx, t.decoded, block{expected: true})
		}
		isWhole, stopped := coding.Format == "" || coding.Format == "mp4", true // before its input did
		err = r.ffmpeg(input, coding, func(ctx context.Context, to io.Writer) {
			for to.Write(coding.Header); p.coding == coding; p = t.take(ctx) {
				if kind == demux.Picture && r.Pace == source.Pushed && time.Since(p.came) > mostBehind {
					r.log.Error("THE DECODER HAS FALLEN BEHIND LIVE and is dropping video; give the encoder more cores, or send a smaller picture")
					for len(t.coded) > 0 && p.coding == coding {
						p = t.take(ctx)
					}
				} else if _, err := to.Write(p.data); err != nil {
					return
				}
			}
			stopped = p.coding == nil && ctx.Err() != nil
		}, kind)
		if kind == demux.Picture && (stopped && err == nil || err != nil && (t.sieve.last == nil || isWhole)) {
			return err
		} else if kind != demux.Picture && err != nil {
			r.soundFailure.Store(&err)
			node.Send(r.ctx, t.decoded, block{})
		}
		// What only ffmpeg can take apart, or has ended as it was told to, cannot be begun again in its middle.
		for retry := time.Now().Add(retryPause); stopped; {
			p = t.take(r.ctx)
			stopped = p.coding == coding && (isWhole || err == nil || time.Now().Before(retry))
		}
	}
	return err
}

// ffmpeg runs a decoder to its end, with whatever is written as its standard input, and passes on what it makes of some tracks.
func (r *run) ffmpeg(args []string, coding *demux.Coding, write func(context.Context, io.Writer), kinds ...demux.Kind) error {
	for _, kind := range kinds {
		args = slices.Concat(args, r.options(kind, coding.Stream))
	}
	ctx, stop := context.WithCancel(r.ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	// By default ffmpeg studies its input for five seconds, and decodes with a thread for each core, each of which holds back
	// a frame. And it takes pictures that do not name their colours for standard definition. Each packet is to be written at once, with its time as it stands.
	decoder, err := r.FFmpeg.Start(ctx, slices.Concat(strings.Fields("-analyzeduration 500000 -threads 3 -colorspace bt709"), args, strings.Fields(fmt.Sprint(
		"-max_interleave_delta 1 -avoid_negative_ts disabled -f matroska -live 1 -write_crc32 0 -cluster_size_limit 0 -flush_packets 1 -output_ts_offset ", zeroMs/1000, " pipe:1")))...)
	if err != nil {
		return err
	} else if write != nil {
		writer.Go(func() { write(ctx, decoder.In); decoder.In.Close() })
	}
	c := captioner{pass: r.tracks[demux.Picture].sieve.add}
	_, err = demux.ReadMatroska(bufio.NewReader(decoder.Out), func(track demux.Output, ms int64, data []byte) {
		at := (ms - zeroMs) * samplesPerMs
		b := block{at: at + coding.Start.Milliseconds()*samplesPerMs, written: at, data: data, rate: track.Rate}
		if coding.Format == "mpegts" {
			b.at = (b.at%tsWrap + tsWrap) % tsWrap
		}
		if track.Kind != demux.Picture {
			r.tracks[kinds[min(max(track.Index-1, 0), len(kinds)-1)]].sieve.add(b) // any pictures take two of the outputs
		} else if !track.Raw {
			c.add(block{written: at, data: media.FindCaptions(data)}, false)
		} else if len(data) == r.Size.PictureLen() {
			c.add(b, true)
		}
	})
	if c.release(0); err != nil {
		stop()
	}
	return cmp.Or(err, decoder.Wait())
}

func (r *run) pictureOptions(stream string) []string {
	// Fit the picture, as it is meant to be displayed, and put bars round it. One
	// that is within 2% of the right shape is stretched instead, which nobody sees.
	fit := func(side int, wanted string) string {
		return fmt.Sprintf("'if(gt(%s,0.98*%d),%[2]d,2*trunc(%[1]s/2+0.01))'", wanted, side)
	}
	w, h := r.Size.Width, r.Size.Height
	// Threads would only copy raw pictures, and each might hold one back. Those have no room for captions. A corner of
	// each, as MPEG-2, has, whatever the feed's own codec, and costs next to nothing. Its times must not fall.
	return strings.Fields(fmt.Sprintf(`-map 0:%s -c:v:0 rawvideo -threads:v:0 1 -fps_mode:v:0 passthrough -enc_time_base:v:0 1:1000 -bsf:v:0 %s
		-filter:v:0 bwdif=mode=send_field:deint=interlaced,scale=%s:%s:out_color_matrix=bt709:out_range=tv,format=yuv420p,pad=%d:%d:-1:-1
		-map 0:%[1]s -c:v:1 mpeg2video -threads:v:1 1 -flags:v:1 +low_delay -fps_mode:v:1 vfr -enc_time_base:v:1 1:120
		-filter:v:1 crop=16:16,format=yuv420p,settb=AVTB,setpts='if(isnan(PREV_OUTPTS),PTS,PREV_OUTPTS+max(PTS-PREV_INPTS,0))'`,
		stream, counted, fit(w, fmt.Sprint(h, "*dar")), fit(h, fmt.Sprint(w, "/dar")), w, h))
}

// options has ffmpeg take a stream. If no sound has been chosen from a list, it takes the operator's, or the one given, or else the one that is marked as the default.
func (r *run) options(kind demux.Kind, stream string) []string {
	if kind == demux.Picture {
		return r.pictureOptions(cmp.Or(stream, "v:0"))
	}
	name := r.soundNames()[kind-demux.Sound]
	if n, err := strconv.Atoi(name); err == nil && r.listed.Load() == nil {
		stream = fmt.Sprint("a:", n-1)
	} else if name != "" && r.listed.Load() == nil {
		stream = "a:m:language:" + name
	}
	options := strings.Fields(fmt.Sprintf("-c:a pcm_s16le -bsf:a %s -ar %d -ac %d %s", counted, media.SampleRate, media.Channels, map[bool]string{true: "-an"}[r.source.Mute]))
	if stream == "" && (r.Read != nil || r.Finite) {
		return append(options, "-vn", "-sn", "-dn")
	}
	return append(options, "-map", "0:"+cmp.Or(stream, "a:0?"))
}

// list returns the sound tracks of an input that ffmpeg opens. It has that write all the tracks, with nothing in them.
func (r *run) list() (sound []demux.Track) {
	if probe, err := r.FFmpeg.Start(r.ctx, slices.Concat([]string{"-analyzeduration", "500000"}, r.Args,
		strings.Fields("-map 0:v:0? -map 0:a? -t 0 -c:v rawvideo -pix_fmt yuv420p -c:a pcm_s16le -f matroska pipe:1"))...); err == nil {
		defer probe.Wait()
		all, _ := demux.ReadMatroska(bufio.NewReader(probe.Out), func(demux.Output, int64, []byte) {})
		for _, t := range all {
			if r.tracks[min(t.Kind, demux.Sound)].begun.Store(true); t.Kind != demux.Picture {
				sound = append(sound, t.Track)
			}
		}
	}
	return sound
}

// soundNames returns what the operator has called the track of each kind, from the main sound on.
func (c Config) soundNames() []string { return append([]string{c.SoundTrack}, c.Commentaries...) }

// choose returns the sound tracks that the operator has named. Failing that, the main sound is the default among the rest. It logs any change.
func (r *run) choose(tracks []demux.Track) map[demux.Kind]int {
	if len(tracks) == 0 || r.source.Mute {
		return nil
	}
	var names, left []string
	chosen, missing, best := map[demux.Kind]int{}, r.soundNames(), -1
	for i, t := range tracks {
		names = append(names, strings.Join(strings.Fields(strconv.Itoa(i+1)+" "+strings.TrimPrefix(t.Language, "und")+" "+t.Name), " "))
		n := slices.IndexFunc(missing, func(name string) bool { return t.IsNamed(name, i) })
		if n >= 0 {
			chosen[demux.Sound+demux.Kind(n)], missing[n] = i, ""
		} else {
			left = append(left, names[i])
		}
		if rank := map[int]int{0: 4}[n] + map[bool]int{false: 2}[t.Empty] + map[bool]int{true: 1}[t.Default]; n <= 0 && rank > best {
			chosen[demux.Sound], best = i, rank
		}
	}
	left = slices.DeleteFunc(left, func(name string) bool { return name == names[chosen[demux.Sound]] })
	// Once on air, any sound is better than none.
	if said, lacked := fmt.Sprint(chosen, names), cmp.Or(missing...); lacked != "" && !r.hasBeenUp.Load() {
		r.stop(fmt.Errorf("it has no sound track %q; give --sound-track, and each --commentary, a different one of %q", lacked, names))
	} else if best < 0 && !r.hasBeenUp.Load() {
		r.stop(fmt.Errorf("--commentary takes every one of its sound tracks, %q; leave one for the main sound", names))
	} else if was := r.listed.Swap(&said); was == nil || *was != said {
		if r.gained.Store(true); len(left) > 0 || lacked != "" {
			r.log.Info("not every sound track is broadcast; --sound-track and --commentary choose others", "taken", names[chosen[demux.Sound]], "left_out", strings.Join(left, ", "))
		}
	}
	return chosen
}

// captioner gives captions to the pictures of their times, since ffmpeg writes the two in no fixed order.
// Every picture has a packet of them, if only an empty one. Their clock stands still when the pictures' goes back.
type captioner struct {
	pass           func(block)
	held, captions []block
	last, reached  *block // picture, and packet of captions
}

func (c *captioner) add(b block, isPicture bool) {
	if b.clock = b.written; !isPicture {
		c.captions, c.reached = append(c.captions, b), &b
	} else {
		b.clock = cmp.Or(c.last, &b).clock + max(b.written-cmp.Or(c.last, &b).written, 0)
		c.held, c.last = append(c.held, b), &b
	}
	c.release(MostFPS)
}

// release passes on the pictures whose captions have come, and any more than so many.
func (c *captioner) release(most int) {
	for ; len(c.held) > most || len(c.held) > 0 && c.reached != nil && c.held[0].clock <= c.reached.clock+captionSlack; c.held[0], c.held = (block{}), c.held[1:] {
		for ; len(c.captions) > 0 && (c.captions[0].clock <= c.held[0].clock+captionSlack || len(c.captions) > MostFPS); c.captions = c.captions[1:] {
			c.held[0].captions = append(c.held[0].captions, c.captions[0].data...)
		}
		c.pass(c.held[0])
	}
}
