// Package asis follows a live HLS or DASH stream, and has an origin sign its files as they are. It needs no ffmpeg, and no keys.
//
//	asis.go     the renditions, and what the origin is told of them
//	trial.go    what is found of one before it is offered
//	track.go    following it; viewer.go reads its list; backup.go, another packager's
//	guest.go    how much is asked of the CDN, and when; count.go, how much of that was in vain
//	compare.go  whether a file is the same for everyone; watermark.go, whether viewers could tell if it were not
//	verdict.go  that it was not; overrun.go, unless that was in a break
//	secrets.go  what is never published
//	tail.go     which of its bytes make its key
//	pattern.go  how its files' names begin and end; measure.go, their length and rate
package asis

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

const (
	// surveyEvery is how soon a rendition that comes or goes is noticed. Each reading may open a session.
	surveyEvery = 10 * time.Second
	// offerEvery is how soon a swarm that has been replaced is fed.
	offerEvery = time.Second
	// What has been fetched in vain changes the origin's ledger. So that is told after countEvery, or after countSoon if it comes to countLen.
	countEvery, countSoon, countLen = time.Minute, 5 * time.Second, 1 << 20
	// A rendition with too few files is taken to be starting for startsWithin.
	startsWithin = 20 * time.Second
	// A fault of the CDN's set-up is reported for faultFor, since only some of its servers may have that.
	faultFor = time.Minute

	partsNote = "the stream's low-latency parts are not shared: only a player that asks for whole segments saves anything"
)

// Config says what to follow, and where to send it.
type Config struct {
	// Sessions are two viewers' of the one stream, which share no tokens, cookies or connections.
	Sessions [2]*playlist.Session
	// Credentials are the headers and cookies that those were given, if any.
	Credentials []string
	// SameForAll is the operator's word that every viewer is given the same bytes for a file.
	SameForAll bool
	// VerdictFile, if not empty, is where a difference between viewers is remembered.
	VerdictFile string
	// Dial returns a client of the channel's ingest or, given a name, of a track's.
	Dial func(track string) (*ingest.Client, error)
	Log  *slog.Logger
}

// carrier is one run. Only its tracks call it from other goroutines.
type carrier struct {
	cfg           Config
	first, second *viewer
	tracks        map[string]*track
	feeds         map[string]context.CancelFunc // by the track's name
	tasks         sync.WaitGroup
	nudge         chan struct{}
	said          map[string]string // what the log last said on each subject
	secrets       secrets
	budget        *budget         // for the master playlist
	unsigned      ingest.Unsigned // until the origin has it
	counted       time.Time
	owed          map[string]int64 // what is to follow that
	public        string           // as in [ingest.Offer]

	newest   sync.Map    // the path of each track's latest file, by its name
	proved   atomic.Bool // every track has had a trial, and the origin withholds nothing
	differed *verdict
	fault    lately // that does not end a track's sharing, but spoils it
}

// lately is the latest error of some kind. It is safe for concurrent use.
type lately struct {
	mu  sync.Mutex
	why error
	at  time.Time
}

func (l *lately) note(why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.why, l.at = why, time.Now()
}

// within returns its text, or "" if it is older than that.
func (l *lately) within(age time.Duration) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.at) >= age {
		return ""
	}
	return public(explain(l.why))
}

// Run goes on until the context ends, or the stream or the origin refuses for good.
func Run(ctx context.Context, cfg Config) error {
	origin, err := cfg.Dial("")
	if err != nil {
		return err
	}
	c := newCarrier(cfg)
	ctx, stop := context.WithCancel(ctx)
	defer c.tasks.Wait()
	defer stop()
	for began := false; ctx.Err() == nil; began = began || len(c.tracks) > 0 {
		if err := c.survey(ctx); err != nil && !began && isFinal(err) {
			return fmt.Errorf("cannot follow the stream: %w", explain(err))
		}
		if err := c.offer(ctx, origin); err != nil {
			return err
		}
		select {
		case <-c.nudge:
			sleep(ctx, pollEvery) // the other renditions are about to say the same
		case <-time.After(offerEvery):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func newCarrier(cfg Config) *carrier {
	return &carrier{
		cfg: cfg, first: newViewer(cfg.Sessions[0]), second: newViewer(cfg.Sessions[1]),
		tracks: map[string]*track{}, feeds: map[string]context.CancelFunc{}, nudge: make(chan struct{}, 1), said: map[string]string{},
		secrets: secretsOf(cfg), budget: newBudget(), counted: time.Now(), owed: map[string]int64{}, differed: recallVerdict(cfg.VerdictFile, cfg.Log),
	}
}

// isFinal reports whether a stream that has never been read is not worth waiting for.
func isFinal(err error) bool {
	status, _ := errors.AsType[playlist.StatusError](err)
	return playlist.IsRefusal(err) || status == 401 || status == 403
}

// renew has the origin told soon.
func (c *carrier) renew() {
	select {
	case c.nudge <- struct{}{}:
	default:
	}
}

// differ stops all sharing.
func (c *carrier) differ(why error) {
	c.differed.note(public(why), ingest.WithheldFor)
	c.renew()
}

func (c *carrier) maySign() bool { return c.proved.Load() && c.differed.isClear() }

// say logs a warning when it changes, or an all-clear when it becomes empty.
func (c *carrier) say(subject, why, clear string) {
	switch was := c.said[subject]; {
	case why != "" && why != was:
		c.cfg.Log.Warn(subject, "why", why)
	case why == "" && was != "":
		c.cfg.Log.Info(clear)
	}
	c.said[subject] = why
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return explain(err).Error()
}

// survey follows each rendition that the stream now has, and no other.
func (c *carrier) survey(ctx context.Context) error {
	within := surveyEvery
	if len(c.tracks) == 0 {
		within = offerEvery / 2
	}
	all, err := c.first.open(c.budget.Context(ctx), within)
	if ctx.Err() != nil {
		return nil
	} else if err == nil || len(c.tracks) > 0 || !isFinal(err) {
		c.say("the stream cannot be read, and is tried again", text(err), "the stream can be read")
	}
	if err != nil && len(c.tracks) == 0 { // or it goes by the last reading
		return err
	}
	video := slices.DeleteFunc(slices.Clone(all), func(l playlist.Listing) bool { return !l.Video })
	if len(video) > tracks.Most {
		c.say("the lowest renditions are left to the CDN", fmt.Sprintf("at most %d are shared", tracks.Most), "")
		video = latest(video, tracks.Most)
	}
	wanted := c.wanted(video)
	for name, t := range c.tracks {
		if _, is := wanted[name]; !is {
			t.log.Info("this rendition is no longer followed")
			t.stop()
			c.connect(ctx, t, ingest.Track{})
			c.owed[name] += t.takeUnsigned()
			delete(c.tracks, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		if c.tracks[name] == nil {
			t := c.newTrack(name, wanted[name])
			c.tracks[name] = t
			own, stop := context.WithCancel(ctx)
			t.stop = stop
			c.tasks.Go(func() { t.run(own) })
		}
	}
	return nil
}

func (c *carrier) newTrack(name string, p packager) *track {
	return &track{
		name: name, first: reader{viewer: c.first, packager: p}, second: reader{viewer: c.second, packager: p},
		stream: c, log: c.cfg.Log.With("track", name), seen: map[string]time.Time{}, budget: newBudget(),
	}
}

// others returns the path of a file of each listing but one, from which that one's must be told apart.
func (c *carrier) others(ctx context.Context, p packager) (paths []string, _ error) {
	all, err := c.first.open(ctx, surveyEvery)
	for _, l := range all {
		if l.Name == p.rendition {
			continue
		} else if its, found := (packager{l.Name, p.backup}).in(all); found {
			l = its
		}
		files, _ := c.first.Files(ctx, l) // one that players cannot read either is mistaken for nothing
		for _, f := range slices.Backward(files.All) {
			if !f.InBreak {
				paths = append(paths, f.Path)
				break
			}
		}
	}
	if len(all) > 0 {
		err = nil
	}
	return paths, err
}

// draft returns what the origin is to be offered, and whether every track has had its trial. Until the first time that they have, it has none.
func (c *carrier) draft() (o ingest.Offer, tried bool) {
	var notes []string
	tried = true
	for _, name := range slices.Sorted(maps.Keys(c.tracks)) {
		t := c.tracks[name]
		o.InBreak = o.InBreak || time.Now().UnixMilli() < t.breakEnds.Load()
		t.mu.Lock()
		tried = tried && t.tried
		if offer, why := t.standing(); why != nil {
			notes = append(notes, fmt.Sprintf("%s is not shared: %s", name, public(why)))
		} else if offer.Name != "" {
			o.Tracks = append(o.Tracks, offer)
		}
		if t.hasParts && !slices.Contains(notes, partsNote) {
			notes = append([]string{partsNote}, notes...)
			c.say("part of the stream is not shared", partsNote, "")
		}
		t.mu.Unlock()
	}
	why, left := c.differed.current()
	o.Differs, o.DiffersMs = why, left.Milliseconds()
	if !tried && !c.proved.Load() || o.Differs != "" {
		o.Tracks = nil
	}
	o.Note = c.noteOf(notes, len(o.Tracks) > 0)
	return o, tried
}

// standing returns a track's offer, or why it has none. It returns neither if that needs no word. Its caller has the lock.
func (t *track) standing() (ingest.Track, error) {
	switch {
	case t.offer.Name != "":
		return t.offer, t.offer.Check()
	case errors.Is(t.problem, errDiffers), t.problem == errTooFew && time.Since(t.troubled) < startsWithin:
		return ingest.Track{}, nil
	}
	return ingest.Track{}, t.problem
}

// count returns what the origin has yet to be told of the bytes that were fetched in vain.
func (c *carrier) count() ingest.Unsigned {
	names := slices.Sorted(maps.Keys(c.tracks))
	if c.unsigned.ID != "" || len(names) == 0 || time.Since(c.counted) < countSoon {
		return c.unsigned
	}
	c.owed[names[0]] += c.budget.Bytes.Swap(0)
	var sum int64
	for _, name := range names {
		c.owed[name] += c.tracks[name].takeUnsigned()
		sum += c.owed[name]
	}
	if sum >= countLen || sum > 0 && time.Since(c.counted) >= countEvery {
		c.unsigned, c.owed = ingest.Unsigned{ID: rand.Text(), Bytes: c.owed}, map[string]int64{}
		c.counted = time.Now()
	}
	return c.unsigned
}

// noteOf adds any fault to the tracks' own notes, which have the cause if none is shared.
func (c *carrier) noteOf(notes []string, shared bool) string {
	if fault := c.fault.within(faultFor); shared {
		if c.say("less is saved than could be", fault, "the CDN's fault has gone"); fault != "" {
			notes = append([]string{fault}, notes...)
		}
	}
	note := strings.ToValidUTF8(strings.Join(notes, "; "), "")
	return strings.ToValidUTF8(note[:min(len(note), ingest.LongestText)], "")
}

// offer tells the origin of the tracks, and feeds the swarms that it names. It returns only a refusal that is for good.
func (c *carrier) offer(ctx context.Context, origin *ingest.Client) error {
	o, tried := c.draft()
	o.Public, o.Unsigned = c.public, c.count()
	taken, err := origin.Offer(ctx, o)
	if ctx.Err() != nil {
		return nil
	} else if err != nil && !ingest.Passing(err) {
		return err
	}
	const waiting = "waiting for the origin; start it, or check --origin"
	if c.said[waiting] == "" || err == nil {
		c.say(waiting, text(err), "the origin is answering")
	}
	if err != nil {
		return nil
	}
	c.say("nothing is shared until the stream has been the same for everyone for ten minutes", taken.Differs, "the stream is the same for everyone, and is shared")
	c.public, c.unsigned = taken.Public, ingest.Unsigned{}
	if taken.DiffersMs > 0 {
		c.differed.note(taken.Differs, min(time.Duration(taken.DiffersMs)*time.Millisecond, ingest.WithheldFor))
	}
	c.proved.Store((tried || c.proved.Load()) && taken.Differs == "")
	for name, t := range c.tracks {
		if i := slices.IndexFunc(taken.Tracks, func(its ingest.Track) bool { return its.Name == name }); i >= 0 {
			c.connect(ctx, t, taken.Tracks[i])
		} else {
			c.connect(ctx, t, ingest.Track{})
		}
	}
	return nil
}

// connect has a track's files go to the swarm that the origin has named, if any.
func (c *carrier) connect(ctx context.Context, t *track, taken ingest.Track) {
	t.mu.Lock()
	defer t.mu.Unlock()
	was := t.taken
	if t.taken = taken; was.Channel == taken.Channel {
		return
	}
	if stop := c.feeds[t.name]; stop != nil {
		stop()
	}
	t.feed = nil
	if taken.Channel == "" {
		return
	}
	client, err := c.cfg.Dial(taken.Channel)
	if err != nil {
		t.log.Error("the origin has named a swarm that cannot be fed", "error", err)
		return
	}
	feed := ingest.NewFeed(client, t.log)
	feed.Live, feed.Covered, t.feed = true, t.signed, feed
	feed.Acked = func(s ingest.Segment, _ ingest.Ack) { t.signed(s) }
	ctx, c.feeds[t.name] = context.WithCancel(ctx)
	t.log.Info("sharing a rendition", "kbps", taken.Kbps, "segment_ms", taken.SegmentMs, "delay_ms", taken.DelayMs, "files", taken.Begins+"*"+taken.Ends)
	c.tasks.Go(func() {
		defer client.HTTP.CloseIdleConnections()
		if err := feed.Run(ctx); ctx.Err() == nil {
			t.log.Error("the origin has refused a file", "error", err)
			t.mu.Lock()
			defer t.mu.Unlock()
			t.taken.Channel = "" // so the next answer brings a new feed
		}
	})
}
