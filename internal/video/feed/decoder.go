package feed

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/network/extras"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
	"layermesh/internal/video/ts"
)

const (
	// mostPieces of a track may wait for its decoder. That is how far apart in a film its pictures and sound may be stored: 32 MB or more.
	// A feed that cannot wait comes a packet at a time.
	mostPieces, mostPackets = 512, 1 << 14
	// mostBehind is how long the pictures of a feed that cannot wait may do so.
	mostBehind = 5 * time.Second
	// noSound stands for the stream of a main sound that is not among those listed.
	noSound = "none"
	// undeclared is H.273's number for colours with no known matrix. Only RGB and BT.709 come before it.
	undeclared = 2
	// zeroMs is added to every time, since a feed's may go back to before its first, and Matroska's cannot be negative.
	zeroMs = 10_000_000_000
	// captionSlack, in samples, is more than the rounding of captions' times.
	captionSlack = 6 * samplesPerMs
	// Those are counted captionRate to a second, and begin again at captionTurn.
	captionRate, captionTurn = 120, 512
	// ffmpeg writes no packet with an earlier time of decoding than the last, so one that strayed ahead would take
	// all the rest with it. Matroska keeps only the time of showing, so the other is made a mere count.
	counted = "setts=pts=PTS:dts=(N-1e11)/TB"
)

// asMatroska has each packet written at once, with its time as it stands.
var asMatroska = fmt.Sprint("-max_interleave_delta 1 -avoid_negative_ts disabled -f matroska -live 1 -write_crc32 0 -cluster_size_limit 0 -flush_packets 1 -output_ts_offset ", zeroMs/1000)

// run is the decoding of one opening. Pictures and sound each have a decoder of their own, so that neither can hold up the other.
type run struct {
	*feed
	source.Opening
	ctx, call    context.Context // to end the call alone lets the decoders finish what they have
	stop, hangUp context.CancelCauseFunc
	tracks       [2 + extras.MaxCommentaries]track // by their kinds
	labels       atomic.Pointer[[]extras.Label]    // of its sound
	words        atomic.Pointer[subtitles]
	opened       time.Time
	oldest       time.Time // that its pictures can be: see [run.dated]
	cues         timed.Queue
	line         *timeline.Line
	came         demux.Arrivals
	outage       time.Duration // of that, as far as it has been told of
	placed       int64         // the time of the last picture that was decoded
	isRecording  bool          // though it may have no end
	part         source.Part
	isCut        atomic.Bool // to that, by [run.skips] and [run.place]
	reached      bool        // its first picture
	gained       atomic.Bool // a sound track has just been listed
	allRead      atomic.Bool
	jammed       atomic.Bool // the source is waiting for room for its sound
}

type track struct {
	coded   chan piece
	ahead   []piece       // taken from that by [run.fieldHeight]
	apart   bool          // it is a commentary with a reader of its own, which ends it
	deafFor time.Duration // see [run.listen]
	begun   atomic.Bool
	input   atomic.Value // the pipe to its decoder
	kill    atomic.Pointer[context.CancelFunc]
	sieve   sieve
	decoded chan block
	ending  sync.Mutex // for [track.expect], which is not called by its decoder
	ended   bool
}

type piece struct {
	coding *demux.Coding
	data   []byte
	came   time.Time
}

// together reports whether one ffmpeg decodes both tracks, since the input can be opened only once, as a device.
// That cannot be kept waiting for just one of them.
func (r *run) together() bool { return r.Read == nil && !r.Finite }

// captures reports whether the pictures are made on this machine.
func (r *run) captures() bool {
	return r.together() && (r.source.Returns || r.Config.Input == TestPattern)
}

func (r *run) prepare() {
	r.opened, r.part = time.Now(), r.source.Part()
	r.line = timeline.New()
	for kind := range r.tracks {
		t, pieces := &r.tracks[kind], mostPieces
		if r.Pace == source.Pushed || demux.Kind(kind) > demux.Sound {
			pieces = mostPackets
		}
		ahead := map[bool][]int{false: {2, 1 << 10}, true: {MostFPS / 2, 1 << 14}}[r.together()]
		t.coded, t.decoded = make(chan piece, pieces), make(chan block, ahead[min(kind, 1)])
		t.sieve = sieve{pass: func(b block) {
			if demux.Kind(kind) != demux.Picture || r.place(&b) {
				send(r.ctx, t.decoded, b)
			}
		}}
	}
}

// decode gives the pacer all that there is in the opening, and then ends that.
func (r *run) decode(p *pacer) error {
	var running sync.WaitGroup
	var failures [len(r.tracks)]error
	start := func(kind demux.Kind, decode func() error) {
		running.Go(func() {
			failures[kind] = decode()
			r.tracks[kind].sieve.flush()
			r.tracks[kind].end()
		})
	}
	read := make(chan error, 1)
	switch {
	case r.Read != nil:
		go r.read(read)
		for kind := range demux.Kind(len(r.tracks)) {
			start(kind, func() error { return r.follow(kind) })
		}
	case r.together():
		start(demux.Picture, func() error {
			defer close(r.tracks[demux.Sound].decoded)
			pictures := r.pictureOptions("V:0", r.storedFieldHeight())
			return r.ffmpeg(r.ctx, demux.Sound, slices.Concat(r.Args, pictures, r.soundOptions("a:0?")), nil, tell(r.Opening))
		})
	default:
		var listing sync.WaitGroup
		listing.Go(func() { r.decodeSubtitles(&running) })
		stream, colours := r.list()
		pictures := r.pictureOptions("V:0", r.storedFieldHeight())
		sound := r.Opening
		if len(r.Tracks) > 0 {
			i := r.choose(r.Tracks)
			sound, stream = r.Sounds[max(i, 0)], map[bool]string{true: "a:0", false: noSound}[i >= 0]
		}
		listing.Wait()
		r.decodeCommentaries(start)
		r.tracks[demux.Sound].decoded <- block{expected: true}
		start(demux.Sound, func() error {
			if stream == noSound {
				return nil
			}
			return r.ffmpeg(r.ctx, demux.Sound, slices.Concat([]string{"-copyts"}, sound.Args, r.soundOptions(stream)), sound.Coding, tell(sound))
		})
		start(demux.Picture, func() error {
			return r.ffmpeg(r.ctx, demux.Sound, slices.Concat([]string{"-copyts"}, colours, r.Args, pictures), r.Coding, tell(r.Opening))
		})
	}
	r.play(p)
	// The end of r.ctx may have stopped the decoders, and not yet have reached r.call.
	why := cmp.Or(context.Cause(r.call), context.Cause(r.ctx))
	if len(read) > 0 {
		why = cmp.Or(why, <-read)
	} else if r.Read != nil && r.Pace == source.Playlist { // which must be left as it is for the next opening
		defer func() { <-read }()
	}
	r.stop(nil)
	if running.Wait(); (why == nil || why == errStalled) && r.tracks[demux.Sound].begun.Load() && !r.tracks[demux.Picture].begun.Load() {
		return errNoPicture
	}
	return cmp.Or(why, failures[demux.Picture])
}

// reopens reports whether a pattern, or a file that ffmpeg loops, is to be opened again if its decoder fails.
func (r *run) reopens() bool {
	return !r.Finite && !r.source.Remote && !r.source.Returns && r.Read == nil
}

// unhang replaces the decoder of such a feed's pictures, or of the standard input's.
func (r *run) unhang() {
	if kill := r.tracks[demux.Picture].kill.Load(); kill != nil {
		r.log.Error("the ffmpeg that decodes the pictures has hung, and is being replaced")
		(*kill)()
	} else {
		r.stop(errDecoder)
	}
}

// hasInput reports whether a track's decoder has anything to work on.
func (r *run) hasInput(kind demux.Kind) bool {
	t := &r.tracks[kind]
	return r.Read == nil && !r.source.Waiting() || r.allRead.Load() || len(t.coded) > 0 || ffmpeg.Unread(t.input.Load()) > 0
}

// listen takes each frame of a live feed. It has a decoder of sound replaced if that leaves its input unread through a long silence.
func (r *run) listen(length time.Duration, silent bool, commentaries [][]byte) {
	for n := range 1 + len(commentaries) {
		kind := demux.Sound + demux.Kind(n)
		t, heard := &r.tracks[kind], n == 0 && !silent || n > 0 && commentaries[n-1] != nil
		if t.deafFor += length; heard || len(t.decoded) > 0 || !r.hasInput(kind) {
			t.deafFor = 0
		} else if kill := t.kill.Load(); kill != nil && t.deafFor > stallLimit {
			r.log.Error("an ffmpeg that decodes the sound has hung, and is being replaced")
			t.deafFor = 0
			(*kill)()
		}
	}
}

func ticks(samples int64) int64 { return samples * (timed.Second / 1000) / samplesPerMs }

func (r *run) put(kind demux.Kind, coding *demux.Coding, data []byte) {
	if r.tracks[kind].begun.Store(true); r.skips(kind, coding) {
		return
	}
	r.jammed.Store(kind == demux.Sound)
	defer r.jammed.Store(false)
	send(r.ctx, r.tracks[kind].coded, piece{coding, data, r.Clock.Now()})
}

// take returns the next piece, which has no coding if there are no more.
func (t *track) take(ctx context.Context) (p piece) {
	if len(t.ahead) > 0 {
		p = t.ahead[0]
		t.ahead[0], t.ahead = piece{}, t.ahead[1:]
		return p
	}
	select {
	case p = <-t.coded:
	case <-ctx.Done():
	}
	return p
}

// fieldHeight returns that of the pictures from a piece on, if each is a field. What it reads to find out is still to be taken.
func (r *run) fieldHeight(kind demux.Kind, first *piece) int {
	t := &r.tracks[kind]
	var seeker demux.FieldSeeker
	var read []piece
	for p := *first; kind == demux.Picture && p.coding == first.coding && seeker.Add(p.coding, p.data); {
		p = t.take(r.ctx)
		read = append(read, p)
	}
	t.ahead = append(read, t.ahead...)
	if len(read) > 0 { // none of them has been waiting for a decoder
		first.came = r.Clock.Now()
	}
	for i := range read {
		t.ahead[i].came = first.came
	}
	return seeker.Height
}

// follow runs a decoder for each coding of a track in turn, and another if one fails.
func (r *run) follow(kind demux.Kind) (err error) {
	t := &r.tracks[kind]
	for p := t.take(r.ctx); p.coding != nil && r.ctx.Err() == nil; {
		coding, input := p.coding, append([]string{"-copyts", "-protocol_whitelist", "pipe"}, r.source.Decoding(p.coding.Format, r.cuts(p.coding))...)
		output := r.pictureOptions(cmp.Or(coding.Stream, "V:0"), r.fieldHeight(kind, &p))
		if kind != demux.Picture {
			output = r.soundOptions(coding.Stream)
			if coding.Format != "" { // so there is no other track to be found
				input = append([]string{"-analyzeduration", "1"}, input...)
			}
			send(r.ctx, t.decoded, block{expected: true})
		}
		isWhole, stopped := coding.Format == "" || coding.Format == "mp4", true // before its input did
		alive, kill := context.WithCancel(r.ctx)
		if coding.Format != "" { // or no other could take its place
			t.kill.Store(&kill)
		}
		err = r.ffmpeg(alive, max(kind, demux.Sound), append(input, output...), coding, func(ctx context.Context, to io.Writer) {
			t.input.Store(to)
			prepared := func(data []byte) []byte { return data }
			if kind == demux.Picture && coding.Format == "mpegts" {
				prepared = new(ts.Joiner).Join
			}
			for to.Write(coding.Header); p.coding == coding; p = t.take(ctx) {
				if kind == demux.Picture && r.Pace == source.Pushed && r.Clock.Since(p.came) > mostBehind {
					r.log.Error("THE DECODER HAS FALLEN BEHIND LIVE and is dropping video; give the encoder more cores, or send a smaller picture")
					for len(t.coded) > 0 && p.coding == coding {
						p = t.take(ctx)
					}
				} else if _, err := to.Write(prepared(p.data)); err != nil {
					return
				}
			}
			stopped = p.coding == nil && ctx.Err() != nil
		})
		killed := alive.Err() != nil || errors.Is(err, ffmpeg.ErrKilled)
		if kill(); kind == demux.Picture && (stopped && err == nil || err != nil && (t.sieve.last == nil || isWhole)) {
			return err
		} else if kind != demux.Picture && err != nil {
			r.failed(kind, err)
			send(r.ctx, t.decoded, block{})
		}
		// What only ffmpeg can take apart, or has ended as it was told to, cannot be begun again in its middle.
		for retry := time.Now().Add(retryPause); stopped; {
			p = t.take(r.ctx)
			stopped = p.coding == coding && !(killed && demux.BeginsFragment(p.data)) && (isWhole || err == nil || time.Now().Before(retry))
		}
	}
	return err
}

// tell writes the standard input of an ffmpeg that opens the source itself.
func tell(o source.Opening) func(context.Context, io.Writer) {
	return func(_ context.Context, to io.Writer) { to.Write(o.Input) }
}

// ffmpeg runs a decoder to its end, with whatever is written as its standard input, and passes on what it makes. Its sound is that of one track.
func (r *run) ffmpeg(ctx context.Context, sound demux.Kind, args []string, coding *demux.Coding, write func(context.Context, io.Writer)) error {
	ctx, stop := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	// By default ffmpeg studies its input for five seconds, and decodes with a thread for each core, each of which holds back
	// a frame. And it takes pictures that do not name their colours for standard definition.
	decoder, err := r.FFmpeg.Start(ctx, slices.Concat(strings.Fields("-analyzeduration 500000 -threads 3 -colorspace bt709"), args, strings.Fields(asMatroska+" pipe:1"))...)
	if err != nil {
		return err
	}
	coding = cmp.Or(coding, new(demux.Coding))
	writer.Go(func() { write(ctx, decoder.In); decoder.In.Close() })
	c := captioner{pass: r.tracks[demux.Picture].sieve.add}
	_, err = demux.ReadMatroska(bufio.NewReader(decoder.Out), func(track demux.Output, ms int64, data []byte) {
		at := (ms - zeroMs) * samplesPerMs
		b := block{at: r.onLine(coding, at), data: data, rate: track.Rate, mapped: coding.Format != ""}
		switch {
		case track.Kind == demux.Picture && !track.Raw:
			c.add(at, block{data: media.FindCaptions(data)}, false)
		case !coding.Bounds.Has(ticks(b.at)):
		case track.Kind == demux.Sound:
			r.tracks[sound].sieve.add(b)
		case len(data) == r.Size.PictureLen():
			c.add(at, b, true)
		}
	})
	if c.release(0); err != nil {
		stop()
	}
	if err = cmp.Or(err, decoder.Wait()); errors.Is(err, ffmpeg.ErrKilled) && (r.Finite || r.reopens() && ctx.Err() == nil) {
		r.stop(errDecoder) // unless it was killed for some other cause
	}
	return err
}

// onLine returns the time on the timeline of what a decoder has made. A transport stream has room for only the last 33 bits of that.
func (r *run) onLine(coding *demux.Coding, at int64) int64 {
	shift := coding.Shift
	if coding.Format == "mpegts" {
		shift = r.line.Unwrap(ticks(at)) - ticks(at)
	}
	return at + shift*samplesPerMs/(timed.Second/1000)
}

// nearest returns the number nearest to 0 that differs from n by a whole number of turns.
func nearest(n, turn int64) int64 { return ((n+turn/2)%turn+turn)%turn - turn/2 }

// pictureOptions has ffmpeg take a stream. Any of its pictures that are fieldHeight high are fields, to be shown twice as tall.
func (r *run) pictureOptions(stream string, fieldHeight int) []string {
	deinterlace, shape := "bwdif=mode=send_field:deint=interlaced", "dar"
	if fieldHeight > 0 {
		deinterlace, shape = "setfield=prog", fmt.Sprintf("(dar/(1+eq(ih,%d)))", fieldHeight)
	}
	// Fit the picture, as it is meant to be displayed, and put bars round it. One
	// that is within 2% of the right shape is stretched instead, which nobody sees.
	fit := func(side int, wanted string) string {
		return fmt.Sprintf("'if(gt(%s,0.98*%d),%[2]d,2*trunc(%[1]s/2+0.01))'", wanted, side)
	}
	w, h := r.Size.Width, r.Size.Height
	// Threads would only copy raw pictures, and each might hold one back. Those have no room for captions. A corner of
	// each, as MPEG-2, has, whatever the feed's own codec, and costs next to nothing. Its times must rise, so whole turns are added to them.
	// ffmpeg forgets how many when the picture changes its size, so it begins from a number that grows faster than they can: the microseconds since now.
	return strings.Fields(fmt.Sprintf(`-map 0:%s -c:v:0 rawvideo -threads:v:0 1 -fps_mode:v:0 passthrough -enc_time_base:v:0 1:1000 -bsf:v:0 %s
		-filter:v:0 %[10]s,scale=%[3]s:%s:out_color_matrix=bt709:out_range=tv,format=yuv420p,pad=%d:%d:-1:-1
		-map 0:%[1]s -c:v:1 mpeg2video -threads:v:1 1 -flags:v:1 +low_delay -fps_mode:v:1 vfr -enc_time_base:v:1 1:%[7]d
		-filter:v:1 crop=16:16,format=yuv420p,settb=1/%[7]d,setpts='st(0,if(isnan(PREV_OUTPTS),floor(abs(time(0)*1e6-%[8]d)),PREV_OUTPTS+1));ld(0)+mod(PTS-ld(0),%[9]d)'`,
		stream, counted, fit(w, fmt.Sprint(h, "*", shape)), fit(h, fmt.Sprint(w, "/", shape)), w, h, captionRate, time.Now().UnixMicro(), captionTurn, deinterlace))
}

// soundOptions has ffmpeg take a stream. If none has been chosen from a list, it takes the operator's, or the one given, or else the one that is marked as the default.
func (r *run) soundOptions(stream string) []string {
	wish, _, _ := strings.Cut(r.SoundTrack, "=")
	if n, err := strconv.Atoi(wish); err == nil && r.listed.Load() == nil {
		stream = fmt.Sprint("a:", n-1)
	} else if wish != "" && r.listed.Load() == nil {
		stream = "a:m:language:" + wish
	}
	options := strings.Fields(fmt.Sprintf("-c:a pcm_s16le -bsf:a %s -ar %d -ac %d %s", counted, media.SampleRate, media.Channels, map[bool]string{true: "-an"}[r.source.Mute]))
	if stream == "" {
		return append(options, "-vn", "-sn", "-dn")
	}
	return append(options, "-map", "0:"+stream)
}

// list returns the sound track to take from an input that ffmpeg opens, and the option for any colours that its container declares.
// It has ffmpeg write all the tracks, with nothing in them.
func (r *run) list() (stream string, colours []string) {
	var sound []demux.Track
	r.readOutput(nil, "-map 0:V:0? -map 0:a? -t 0 -c:v rawvideo -pix_fmt yuv420p -c:a pcm_s16le -f matroska", func(out io.Reader) {
		all, _ := demux.ReadMatroska(out, func(demux.Output, int64, []byte) {})
		for _, t := range all {
			if r.tracks[t.Kind].begun.Store(true); t.Kind == demux.Sound {
				sound = append(sound, t.Track)
			} else if t.Matrix > undeclared {
				colours = []string{"-colorspace", fmt.Sprint(t.Matrix)}
			}
		}
	})
	if len(sound) == 0 {
		return "", colours
	}
	stream = noSound
	if i := r.choose(sound); i >= 0 {
		stream = fmt.Sprint("a:", i)
	}
	return stream, colours
}

// storedFieldHeight is [run.fieldHeight] for an input that ffmpeg opens. It has that write the first picture, which it refuses unless that is HEVC.
func (r *run) storedFieldHeight() int {
	if r.together() && (r.source.Remote || slices.Contains(r.Args, "lavfi")) { // a sender may not call twice
		return 0
	}
	var picture []byte
	r.readOutput(nil, "-map 0:V:0 -c copy -frames:v 1 -f hevc", func(out io.Reader) { picture, _ = io.ReadAll(out) })
	var seeker demux.FieldSeeker
	seeker.Add(new(demux.Coding), picture)
	return seeker.Height
}

// captioner gives captions to the pictures of their times, since ffmpeg writes the two in no fixed order.
// Every frame has a packet of them, if only an empty one, but its second field has none.
type captioner struct {
	pass           func(block)
	held, captions []clocked
}

type clocked struct {
	block
	written int64
}

func (c *captioner) add(at int64, b block, isPicture bool) {
	if isPicture {
		c.held = append(c.held, clocked{b, at})
	} else {
		c.captions = append(c.captions[max(len(c.captions)-MostFPS, 0):], clocked{b, at})
	}
	for i := 0; i < len(c.held); i++ {
		n := 1 + slices.IndexFunc(c.captions, func(p clocked) bool {
			off := nearest(p.written-c.held[i].written, captionTurn*media.SampleRate/captionRate)
			return max(off, -off) <= captionSlack
		})
		if n > 0 {
			for _, p := range c.captions[:n] { // any before its own are of pictures that were lost
				c.held[i].captions = append(c.held[i].captions, p.data...)
			}
			c.release(len(c.held) - i - 1)
			c.captions, i = c.captions[n:], -1
		}
	}
	c.release(MostFPS)
}

// release passes on all but the last so many pictures.
func (c *captioner) release(but int) {
	for ; len(c.held) > but; c.held[0], c.held = (clocked{}), c.held[1:] {
		c.pass(c.held[0].block)
	}
}

func send[T any](ctx context.Context, to chan<- T, v T) {
	select {
	case to <- v:
	case <-ctx.Done():
	}
}
