package feed

// Which of a feed's tracks are broadcast, and what viewers are told of them.
// Each track is judged once, when it is first listed. That holds wherever it is listed later, and in every later opening.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/language"
	"golang.org/x/text/language/display"

	"layermesh/internal/network/extras"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/identity"
	"layermesh/internal/video/media"
)

// None, as the only one of [Config.Commentaries] or [Config.Subtitles], has none carried.
const None = "none"

const tooMany = "one too many"

// pick is a track that is broadcast.
type pick struct {
	extras.Label
	number  int    // in the roster
	ownName string // as the feed has it
}

func labelsOf(picks []pick) (labels []extras.Label) {
	for _, p := range picks {
		labels = append(labels, p.Label)
	}
	return labels
}

// describe returns a track as the log gives it.
func describe(i int, language, name string) string {
	return strings.Join(strings.Fields(fmt.Sprint(i+1, " ", strings.TrimPrefix(language, "und"), " ", name)), " ")
}

// label returns what viewers are told of a track that follows some others: the operator's name for it, or the feed's, or that of its language.
func label(t demux.Track, name, otherwise string, before []pick) extras.Label {
	const number = len(" 10")
	l, own := extras.Label{Language: cmp.Or(t.Tag(), "und")}, display.Self.Name(language.Make(t.Tag()))
	if first, n := utf8.DecodeRuneInString(own); first < unicode.MaxLatin1 || unicode.In(first, unicode.Latin, unicode.Cyrillic) {
		own = string(unicode.ToUpper(first)) + own[n:]
	}
	for _, name := range []string{name, t.OwnName(), own, t.Tag(), otherwise} {
		words := strings.FieldsFunc(strings.ToValidUTF8(name, ""), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
		l.Name = cmp.Or(l.Name, media.CutText(strings.Join(words, " "), media.MostNameLen-number))
	}
	for n, plain := 2, l.Name; slices.ContainsFunc(before, func(p pick) bool { return p.Name == l.Name }); n++ {
		l.Name = fmt.Sprint(plain, " ", n)
	}
	return l
}

// picker chooses from the listings of one kind of track.
type picker struct {
	most    int
	roster  identity.Roster
	chosen  []pick         // in any opening
	refused map[int]string // by their numbers, with the reasons
	granted map[int]bool   // the operator's wishes

	picked  []pick // those that this opening has had. Each keeps its place, which is that of its decoder.
	tracks  []demux.Track
	numbers []int // of those
}

// list takes the feed's latest listing, and the index of the track that would now be the main sound, or -1.
func (p *picker) list(tracks []demux.Track, usual int) {
	if p.refused == nil {
		p.refused, p.granted = map[int]string{-1: tooMany}, map[int]bool{}
	}
	p.tracks, p.numbers = tracks, demux.Number(&p.roster, tracks, usual)
	for _, k := range p.chosen {
		if i := p.index(k); i >= 0 && !p.has(i) && len(p.picked) < p.most {
			p.picked = append(p.picked, k)
		}
	}
}

// index returns where a track is listed now, or -1.
func (p *picker) index(k pick) int { return slices.Index(p.numbers, k.number) }

func (p *picker) has(i int) bool {
	return slices.ContainsFunc(p.picked, func(k pick) bool { return k.number == p.numbers[i] })
}

// isNew reports whether the i'th track has yet to be judged.
func (p *picker) isNew(i int) bool {
	return p.refused[p.numbers[i]] == "" && !slices.ContainsFunc(p.chosen, func(k pick) bool { return k.number == p.numbers[i] })
}

func (p *picker) add(i int, name, otherwise string) {
	k := pick{label(p.tracks[i], name, otherwise, p.chosen), p.numbers[i], p.tracks[i].OwnName()}
	p.chosen, p.picked = append(p.chosen, k), append(p.picked, k)
}

// take judges the new tracks. It adds those that the operator wishes for or, with no wishes, each against which a rule gives no reason.
// It returns the wishes that have matched none.
func (p *picker) take(wishes []string, against func(demux.Track) string) (missing []string) {
	for n, wish := range wishes {
		which, name, _ := strings.Cut(wish, "=")
		p.granted[n] = p.granted[n] || wish == None || p.takeNamed(which, name)
		if !p.granted[n] {
			missing = append(missing, which)
		}
	}
	for i, t := range p.tracks {
		why := cmp.Or(t.Fault, map[bool]string{true: "not asked for"}[len(wishes) > 0], against(t))
		switch {
		case !p.isNew(i):
		case why != "":
			p.refused[p.numbers[i]] = why
		case len(p.picked) < p.most:
			p.add(i, "", fmt.Sprint("Track ", i+1))
		}
	}
	return missing
}

func (p *picker) takeNamed(which, name string) (found bool) {
	for i, t := range p.tracks {
		if t.IsMeantBy(which, i) && p.isNew(i) && t.Fault == "" && len(p.picked) < p.most {
			p.add(i, name, fmt.Sprint("Track ", i+1))
			return true
		}
	}
	return false
}

// unlikely returns why a sound track is not taken for a commentary unasked. It may be a crowd with no voice, another mix, or the studio's talkback.
func (p *picker) unlikely(t demux.Track) string {
	switch {
	case t.Tag() == "":
		return "it names no language"
	case t.Special:
		return "it is marked as not for everyone"
	case slices.ContainsFunc(p.chosen, func(k pick) bool { return k.Language == t.Tag() && k.ownName == t.OwnName() }):
		return "another has its language"
	}
	return ""
}

// names returns some of those that are picked and listed, for the log.
func (p *picker) names(from int) string {
	var all []string
	for _, k := range p.picked[min(from, len(p.picked)):] {
		if i := p.index(k); i >= 0 {
			all = append(all, describe(i, k.Language, k.Name))
		}
	}
	return strings.Join(all, ", ")
}

// leftOut returns the rest, each with the reason.
func (p *picker) leftOut() string {
	var all []string
	for i, t := range p.tracks {
		if !p.has(i) {
			all = append(all, fmt.Sprintf("%s (%s)", describe(i, t.Language, t.Name), cmp.Or(p.refused[p.numbers[i]], tooMany)))
		}
	}
	return strings.Join(all, ", ")
}

// takeMain chooses the main sound, if there is one to be had: that which the operator has named or, with no wish, the default.
// Once it has one, it only labels that afresh if it has come to have another language.
func (p *picker) takeMain(wish string) {
	which, name, _ := strings.Cut(wish, "=")
	if i := p.main(); i >= 0 && p.tracks[i].Tag() != "" && p.tracks[i].Tag() != p.picked[0].Language {
		p.picked[0].Label, p.picked[0].ownName = label(p.tracks[i], name, "Main", p.chosen[1:]), p.tracks[i].OwnName()
		p.chosen[0] = p.picked[0]
	} else if i := demux.Usual(p.tracks, which); len(p.picked) == 0 && i >= 0 && p.numbers[i] >= 0 {
		p.roster.Main, p.roster.Insists = p.numbers[i], p.tracks[i].IsMeantBy(which, -1)
		p.add(i, name, "Main")
	}
}

// main returns where the main sound is listed now, or -1.
func (p *picker) main() int {
	if len(p.picked) == 0 {
		return -1
	}
	return p.index(p.picked[0])
}

// reopen lets go of the places of the last opening's tracks, but for the main sound's.
func (f *feed) reopen() {
	f.choosing.Lock()
	defer f.choosing.Unlock()
	f.sounds.most, f.texts.most = 1+extras.MaxCommentaries, extras.MaxSubtitles
	f.sounds.picked, f.sounds.tracks, f.texts.picked = slices.Clone(f.sounds.picked[:min(len(f.sounds.picked), 1)]), nil, nil
}

// choose returns the index of the main sound track, or -1, and picks the commentaries. It logs any change in those.
func (r *run) choose(tracks []demux.Track) int {
	r.choosing.Lock()
	defer r.choosing.Unlock()
	p := &r.sounds
	if r.source.Mute || r.ctx.Err() != nil {
		return -1
	} else if len(tracks) > 0 && slices.Equal(tracks, p.tracks) { // a transport stream lists them ten times a second
		return p.main()
	}
	which, _, _ := strings.Cut(r.SoundTrack, "=")
	if p.list(tracks, demux.Usual(tracks, which)); len(tracks) == 0 {
		return -1
	}
	p.takeMain(r.SoundTrack)
	var missing []string
	if len(p.picked) > 0 {
		missing = p.take(r.Commentaries, p.unlikely)
	} else if !r.hasBeenUp.Load() {
		r.stop(errNoSuchSound(r.SoundTrack, tracks))
		return -1
	}
	r.labels.Store(new(labelsOf(p.picked)))
	r.logSounds(missing)
	return p.main()
}

func errNoSuchSound(wish string, tracks []demux.Track) error {
	var names []string
	for i, t := range tracks {
		names = append(names, describe(i, t.Language, t.Name))
	}
	which, _, _ := strings.Cut(wish, "=")
	return fmt.Errorf("it has no sound track %q; give --sound-track one of %q", which, names)
}

// logSounds is for a caller that holds the lock.
func (r *run) logSounds(missing []string) {
	p := &r.sounds
	said := fmt.Sprint(p.names(0), p.leftOut())
	if was := r.listed.Swap(&said); was != nil && *was == said {
		return
	}
	r.gained.Store(true)
	if i := p.main(); i < 0 {
		r.log.Warn("the feed does not list its main sound track, so the broadcast is silent until it does; "+
			"to choose another, restart the encoder",
			"commentaries", p.names(1), "left_out", p.leftOut())
	} else if len(p.tracks) > 1 {
		r.log.Info("the feed's sound tracks; --sound-track and --commentaries choose others, and a commentary needs a relay or a CDN",
			"taken", describe(i, p.tracks[i].Language, p.tracks[i].Name), "commentaries", p.names(1), "left_out", p.leftOut())
	}
	r.warnOf("--commentaries", missing)
}

// commentaries returns where each is listed now, or -1.
func (r *run) commentaries() (indexes []int) {
	r.choosing.Lock()
	defer r.choosing.Unlock()
	for _, k := range r.sounds.picked[min(len(r.sounds.picked), 1):] {
		indexes = append(indexes, r.sounds.index(k))
	}
	return indexes
}

// pickSubtitles returns the labels of those to carry, and where each is listed. It logs any change in them.
func (r *run) pickSubtitles(tracks []demux.Track) (labels []extras.Label, indexes []int) {
	r.choosing.Lock()
	defer r.choosing.Unlock()
	p := &r.texts
	p.picked = nil
	p.list(tracks, -1)
	missing := p.take(r.Subtitles, func(demux.Track) string { return "" })
	if said := p.names(0) + p.leftOut() + strings.Join(missing, ","); *cmp.Or(r.subtitled.Swap(&said), new("")) != said {
		if len(tracks) > 0 {
			r.log.Info("the feed's subtitles; --subtitles chooses others", "carried", p.names(0), "left_out", p.leftOut())
		}
		r.warnOf("--subtitles", missing)
	}
	for _, k := range p.picked {
		indexes = append(indexes, p.index(k))
	}
	return labelsOf(p.picked), indexes
}

func (r *run) warnOf(flag string, missing []string) {
	if len(missing) > 0 {
		r.log.Warn(flag+" names a track that the feed lacks, or that cannot be carried; the broadcast goes on without it", "missing", strings.Join(missing, ", "))
	}
}
