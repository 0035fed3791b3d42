// Package passthrough makes a broadcast's segments from an existing HLS ladder, with no encoding.
//
// Each rendition becomes a layer. Its pictures are cut at key frames, whatever the length of the playlist's own segments,
// and are matched with those of the others, and with the sound, by their timestamps. docs/operators/passthrough.md says what fits.
//
//	open.go    what the input offers, and which sound; choose.go, which renditions; fit.go, whether they fit
//	source.go  one playlist's pictures and sound; demux.go reads its segments, with h264.go and elementary.go, or cmaf.go
//	run.go     cutting them into layers, in real time; sound.go, keeping the sound in step
package passthrough

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/media"
	"layermesh/internal/video/mp4time"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
)

const (
	// A ladder is judged by sampled segments of each playlist, which is what a live one gives at once. They must come within sampleWait.
	sampled    = 3
	sampleWait = time.Minute
	// The first is waited for as a live feed is, since its packager may be started later.
	longestWait = 365 * 24 * time.Hour

	// A server that fails is asked again after askEvery. A preview gives it up after previewTries.
	askEvery, previewTries = time.Second, 6

	orEncode = "or leave out --passthrough, to encode it again"
)

// Config says what to pass through.
type Config struct {
	Client *playlist.Client // if nil, the default
	Input  string           // the address or path of a master playlist, or of one rendition's
	// Live and Film say which a playlist is that has already ended.
	Live, Film bool
	// Decrypt lets a ladder in AES-128 go out in the clear.
	Decrypt bool
	// Renditions chooses some by number, from 1 for the lowest in H.264. The default is those that waste little.
	Renditions []int
	// Sound chooses among separate sound playlists, by language, name or number. The default is the playlist's.
	Sound string
	// Segment is the broadcast's length. If it is 0, the shortest that fits is taken.
	Segment time.Duration
	// Ladder is the broadcast's, if it has one.
	Ladder []int
	// LastLadder is the last match's, which is kept if it fits and there is no Ladder.
	LastLadder []int
	// Hurry makes segments as fast as they can be read, and not in real time.
	Hurry bool
}

// Ladder is a source that has been seen to fit.
type Ladder struct {
	Segment time.Duration
	Kbps    []int // each layer's own rate

	hurry      bool
	wish       string // see [Config.Sound]
	remote     bool
	log        *slog.Logger
	stop       context.CancelFunc
	line       *timeline.Line // which the base makes
	moment     media.Moment
	slips      timed.Slips
	strides    strides
	zero       int64 // when the first segment began,
	from, to   int64 // and the times of the one that is being emitted
	reader     *playlist.Ladder
	renditions []*source // the base first
	track      soundTrack
	health     health
}

// Open reads the first segments of a ladder. If they do not fit, it says why, and what to do. Otherwise the ladder must be closed.
func Open(ctx context.Context, c Config, log *slog.Logger) (*Ladder, error) {
	ctx, stop := context.WithCancel(ctx)
	l := &Ladder{Segment: c.Segment, hurry: c.Hurry, wish: c.Sound, log: log, stop: stop}
	if err := l.open(ctx, c); err != nil {
		stop()
		return nil, fmt.Errorf("cannot pass the input through: %w", err)
	}
	return l, nil
}

// Close stops fetching.
func (l *Ladder) Close() { l.stop() }

func (l *Ladder) open(ctx context.Context, c Config) error {
	if err := l.read(ctx, c); err != nil {
		return err
	}
	offered, err := l.usable(l.reader.Variants())
	if err != nil {
		return err
	}
	if err := l.take(ctx, offered, c); err != nil {
		return err
	}
	for _, r := range l.renditions {
		if err := playable(r); err != nil {
			return fmt.Errorf("%s: %w; %s%s", r.name, err, others(offered), orEncode)
		}
	}
	if err := l.fitKeys(); err != nil {
		return err
	}
	if err := l.findSound(ctx, c.Sound, offered[0]); err != nil {
		return err
	}
	l.mergeCues()
	for j, r := range l.renditions {
		l.Kbps = append(l.Kbps, l.rate(j, r.variant))
	}
	if len(c.Ladder) == 0 {
		_ = l.fitRates(c.LastLadder, offered) // or it keeps its own rates
	}
	if err := l.fitRates(c.Ladder, offered); err != nil {
		return err
	}
	l.announce(offered)
	return nil
}

// read finds what the input offers. One on the web is waited for, since its packager may be started later.
func (l *Ladder) read(ctx context.Context, c Config) error {
	if scheme, _, found := strings.Cut(c.Input, "://"); found && scheme != "http" && scheme != "https" {
		return fmt.Errorf("it comes by %s, and not as HLS; give the address of a ladder's .m3u8, %s", scheme, orEncode)
	}
	address, err := playlist.Address(c.Input)
	if err == nil {
		options := playlist.Options{Live: c.Live, Film: c.Film || c.Hurry, Decrypt: c.Decrypt,
			Report: func(message string) { l.log.Warn(message) }}
		l.reader = playlist.NewLadder(cmp.Or(c.Client, new(playlist.Client)), address, options)
		l.remote = address.Scheme != "file"
		err = l.persist(ctx, l.reader.Read)
	}
	if err != nil && !errors.Is(err, playlist.ErrEncrypted) {
		return fmt.Errorf("%w; give the address of a ladder's .m3u8, %s", err, orEncode)
	}
	return err
}

// persist tries something for as long as its failure may pass.
func (l *Ladder) persist(ctx context.Context, try func(context.Context) error) error {
	for tried, said := 1, ""; ; tried++ {
		err := try(ctx)
		if err == nil || playlist.IsRefusal(err) || !l.remote || l.hurry && tried == previewTries || ctx.Err() != nil {
			return err
		}
		if err.Error() != said {
			said = err.Error()
			l.log.Error("the ladder cannot be read; waiting for it", "why", err)
		}
		select {
		case <-time.After(askEvery):
		case <-ctx.Done():
		}
	}
}

// usable returns the variants that may have pictures in H.264. It leaves out those in HDR, if there are others.
func (l *Ladder) usable(variants []playlist.Variant) (offered []playlist.Variant, err error) {
	inH264 := func(v playlist.Variant) bool {
		return strings.HasPrefix(v.PictureCodec(), "avc") || v.PictureCodec() == "" && (v.Codecs == "" || v.Resolution != "")
	}
	hasSDR := slices.ContainsFunc(variants, func(v playlist.Variant) bool { return inH264(v) && !v.HDR })
	for _, v := range variants {
		switch {
		case !inH264(v):
			l.log.Info("a variant is left out, since it has no H.264", "codecs", v.Codecs, "kbps", v.Bandwidth/1000)
		case v.HDR && hasSDR:
			l.log.Info("a variant is left out, since it is in HDR", "codecs", v.Codecs, "kbps", v.Bandwidth/1000)
		default:
			offered = append(offered, v)
		}
	}
	if len(offered) == 0 {
		return nil, fmt.Errorf("it has no rendition in H.264, only %s; use a ladder in H.264, %s", variants[0].Codecs, orEncode)
	}
	return offered, nil
}

// begin follows some renditions, and reads a sample of each.
func (l *Ladder) begin(ctx context.Context, offered []playlist.Variant, numbers []int) error {
	for _, n := range numbers {
		if err := l.check(ctx, offered[n-1].Track()); err != nil {
			return fmt.Errorf("rendition %d: %w", n, err)
		}
	}
	l.log.Info("reading the ladder's first segments", "renditions", len(numbers))
	for _, n := range numbers {
		r := l.follow(ctx, offered[n-1].Track(), fmt.Sprint("rendition ", n), l.wish != "" && len(offered[n-1].Sound) == 0,
			l.soundWith(offered[n-1]))
		r.number, r.variant = n, offered[n-1]
		l.renditions = append(l.renditions, r)
		base := l.renditions[0]
		base.await(ctx, time.Now().Add(longestWait), func() bool { return base.pieces > 0 || l.hurry })
	}
	for _, r := range l.renditions {
		if err := l.sample(ctx, r); err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
	}
	return nil
}

// check fails for a list that is not worth waiting for.
func (l *Ladder) check(ctx context.Context, t playlist.Track) error {
	try := func(ctx context.Context) error { return l.reader.Check(ctx, t) }
	if l.hurry || !l.remote {
		return l.persist(ctx, try)
	}
	if err := try(ctx); playlist.IsRefusal(err) {
		return err
	}
	return nil
}

func menu(offered []playlist.Variant) string {
	var items []string
	for i, v := range offered {
		items = append(items, fmt.Sprintf("%d (%s)", i+1, strings.TrimSpace(fmt.Sprintf("%s %d kbit/s", v.Resolution, v.Bandwidth/1000))))
	}
	return strings.Join(items, ", ")
}

// others returns the remedy of choosing other renditions, if there are any.
func others(offered []playlist.Variant) string {
	if len(offered) == 1 {
		return "change the ladder, "
	}
	return "choose with --renditions from " + menu(offered) + ", "
}

// sample reads enough of a playlist to judge it by.
func (l *Ladder) sample(ctx context.Context, s *source) error {
	s.await(ctx, time.Now().Add(sampleWait), func() bool {
		return s.ended || s.pieces >= sampled && (len(s.pictures) == 0 || int64(len(s.pictures)-2)*s.frame > ticks(l.Segment))
	})
	switch {
	case errors.Is(s.failure, mp4time.ErrDRM):
		return fmt.Errorf("%w; ask for a ladder without DRM", s.failure)
	case s.failure != nil || ctx.Err() != nil:
		return cmp.Or(s.failure, ctx.Err())
	case s.pieces == 0 && s.fault != nil:
		return fmt.Errorf("%w; mend its packager, or leave it out with --renditions", s.fault)
	case s.pieces == 0:
		return errors.New("its playlist has no segments; start its packager first")
	}
	return nil
}

// wanted returns the sound tracks that a name chooses, or else the defaults, from the lowest variant's up. It returns the names of all, too.
func wanted(groups [][]playlist.Rendition, choice string) (tracks []playlist.Rendition, names []string) {
	for _, group := range groups {
		for i, r := range group {
			if name := fmt.Sprintf("%d (%s)", i+1, strings.TrimSpace(r.Language+" "+r.Name)); !slices.Contains(names, name) {
				names = append(names, name)
			}
			if (choice == "" && r.Default || r.IsMeantBy(choice, i)) && !slices.ContainsFunc(tracks, r.Is) {
				tracks = append(tracks, r)
			}
		}
	}
	return tracks, names
}

// soundWith returns what chooses from the tracks in a variant's own segments.
func (l *Ladder) soundWith(v playlist.Variant) func([]demux.Track) int {
	return func(tracks []demux.Track) int {
		if len(v.Sound) == 0 {
			return demux.Usual(tracks, l.wish)
		}
		named, _ := wanted([][]playlist.Rendition{v.Sound}, l.wish)
		if len(named) == 0 || named[0].IsApart() {
			return -1
		}
		return demux.Within(tracks, v.Sound, named[0])
	}
}

// findSound takes the first sound that players can decode, from the lowest variant up. The lowest is often HE-AAC.
func (l *Ladder) findSound(ctx context.Context, choice string, lowest playlist.Variant) error {
	tracks, names := wanted(l.reader.Sounds(), choice)
	isHeard := slices.ContainsFunc(l.renditions, func(r *source) bool { return len(r.packets) > 0 })
	if choice != "" && len(tracks) == 0 && (len(names) > 0 || !isHeard) {
		return fmt.Errorf("it has no sound %q, only %s; choose one of those, or none", choice, cmp.Or(strings.Join(names, ", "), "what is with its pictures"))
	}
	if len(tracks) == 0 {
		tracks = []playlist.Rendition{{Identity: playlist.Identity{Name: "with the pictures"}}}
	}
	var unfit error
	for _, r := range tracks {
		s, err := l.audibleIn(ctx, r)
		if s != nil {
			l.log.Info("passing the sound through", "sound", r.Name, "of", cmp.Or(strings.Join(names, ", "), "1"))
			l.ignoreAllBut(s)
			l.track = newSoundTrack(s)
			return nil
		}
		if errors.Is(err, playlist.ErrEncrypted) {
			return err
		}
		unfit = cmp.Or(unfit, err)
	}
	if unfit != nil {
		return fmt.Errorf("%w; have its encoder make AAC-LC at 48 kHz in stereo, %s", unfit, orEncode)
	}
	if len(names) > 0 || strings.Contains(lowest.Codecs, "mp4a") {
		return errors.New("its playlist names sound, but its first segments have none; try again once they have")
	}
	l.log.Warn("the ladder has no sound, so the broadcast is silent until it has")
	l.track = newSoundTrack(nil)
	return nil
}

// audibleIn returns a source that has a track in a form that players can decode, if there is one.
func (l *Ladder) audibleIn(ctx context.Context, r playlist.Rendition) (*source, error) {
	if !r.IsApart() {
		return l.firstAudible(l.renditions...)
	}
	if err := l.check(ctx, r.Track()); err != nil {
		return nil, fmt.Errorf("its sound: %w", err)
	}
	s := l.follow(ctx, r.Track(), "the sound", false, func(tracks []demux.Track) int { return demux.Within(tracks, nil, r) })
	if err := l.sample(ctx, s); err != nil {
		s.stop()
		return nil, fmt.Errorf("its sound: %w", err)
	}
	found, err := l.firstAudible(s)
	if found == nil {
		s.stop()
	}
	return found, err
}

func (l *Ladder) firstAudible(sources ...*source) (_ *source, unfit error) {
	for _, s := range sources {
		err := audible(s, l.renditions[0])
		if err == nil && len(s.packets) > 0 {
			return s, nil
		}
		unfit = cmp.Or(unfit, err)
	}
	return nil, unfit
}

// ignoreAllBut lets go of the sound of every other source.
func (l *Ladder) ignoreAllBut(from *source) {
	for _, r := range l.renditions {
		if r != from {
			r.heard, r.packets = false, nil
		}
	}
}

// mergeCues has the base give the timed data of every list that is read.
func (l *Ladder) mergeCues() {
	base := l.renditions[0]
	for _, r := range l.renditions[1:] {
		base.cues.Merge(r.cues)
	}
	if sound := l.track.from; sound != nil && !slices.Contains(l.renditions, sound) {
		base.cues.Merge(sound.cues)
	}
}

func ticks(d time.Duration) int64 { return d.Microseconds() * second / 1e6 }

func duration(ticks int64) time.Duration {
	return time.Duration(ticks) * (time.Second / 10_000) / (second / 10_000)
}
