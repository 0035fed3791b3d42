package feed

// Which of a feed's tracks are broadcast, and what viewers are told of them.

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/language"
	"golang.org/x/text/language/display"

	"layermesh/internal/network/extras"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/media"
)

// None, as the only one of [Config.Commentaries] or [Config.Subtitles], has none carried.
const None = "none"

// madeUpName is one that ffmpeg gives a rendition that has none.
var madeUpName = regexp.MustCompile(`^(audio|subtitle)_\d+$`)

// pick is a track that is broadcast, by its place in the feed's list.
type pick struct {
	index int
	extras.Label
}

func labelsOf(picks []pick) (labels []extras.Label) {
	for _, p := range picks {
		labels = append(labels, p.Label)
	}
	return labels
}

// languageOf returns the shortest tag for a track's, or "" if it names none.
func languageOf(t demux.Track) string {
	tag, _ := language.All.Parse(t.Language)
	base, script, region := tag.Raw()
	if tag, _ = language.Compose(base, script, region); slices.Contains([]string{"und", "zxx", "mis"}, base.String()) {
		return ""
	}
	return tag.String()
}

// isNamed reports whether the operator means the i'th track by a number from 1, a language or a name.
func isNamed(i int, t demux.Track, wish string) bool {
	return wish != "" && slices.ContainsFunc([]string{strconv.Itoa(i + 1), t.Language, languageOf(t), t.Name}, func(s string) bool { return strings.EqualFold(s, wish) })
}

// describe returns a track as the log gives it.
func describe(i int, t demux.Track) string {
	return strings.Join(strings.Fields(fmt.Sprint(i+1, " ", strings.TrimPrefix(t.Language, "und"), " ", t.Name)), " ")
}

// label returns what viewers are told of a track that follows some others: the operator's name for it, or the feed's, or that of its language.
func label(t demux.Track, name, otherwise string, before []pick) extras.Label {
	const number = len(" 10")
	l, own := extras.Label{Language: cmp.Or(languageOf(t), "und")}, display.Self.Name(language.Make(languageOf(t)))
	if first, n := utf8.DecodeRuneInString(own); first < unicode.MaxLatin1 || unicode.In(first, unicode.Latin, unicode.Cyrillic) {
		own = string(unicode.ToUpper(first)) + own[n:]
	}
	for _, name := range []string{name, madeUpName.ReplaceAllString(t.Name, ""), own, languageOf(t), otherwise} {
		words := strings.FieldsFunc(strings.ToValidUTF8(name, ""), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
		l.Name = cmp.Or(l.Name, media.CutText(strings.Join(words, " "), media.MostNameLen-number))
	}
	for n, plain := 2, l.Name; slices.ContainsFunc(before, func(p pick) bool { return p.Name == l.Name }); n++ {
		l.Name = fmt.Sprint(plain, " ", n)
	}
	return l
}

// picker chooses from a list of one kind of track.
type picker struct {
	tracks  []demux.Track
	most    int
	picked  []pick
	leftOut []string // each with the reason
}

// take adds the tracks that the operator wishes for or, with no wishes, each against which a rule gives no reason. It returns the wishes that match none.
func (p *picker) take(wishes []string, against func(demux.Track) string) (missing []string) {
	for _, wish := range wishes {
		if which, name, _ := strings.Cut(wish, "="); wish != None && !p.takeNamed(which, name) {
			missing = append(missing, which)
		}
	}
	for i, t := range p.tracks {
		why := cmp.Or(t.Fault, map[bool]string{true: "not asked for"}[len(wishes) > 0], against(t), map[bool]string{true: "one too many"}[len(p.picked) == p.most])
		if !p.has(i) && why == "" {
			p.add(i, "")
		} else if !p.has(i) {
			p.leftOut = append(p.leftOut, fmt.Sprintf("%s (%s)", describe(i, t), why))
		}
	}
	return missing
}

func (p *picker) takeNamed(which, name string) (found bool) {
	for i, t := range p.tracks {
		if isNamed(i, t, which) && !p.has(i) && t.Fault == "" && len(p.picked) < p.most {
			p.add(i, name)
			return true
		}
	}
	return false
}

func (p *picker) has(i int) bool {
	return slices.ContainsFunc(p.picked, func(k pick) bool { return k.index == i })
}

func (p *picker) add(i int, name string) {
	p.picked = append(p.picked, pick{i, label(p.tracks[i], name, fmt.Sprint("Track ", i+1), p.picked)})
}

// unlikely returns why a sound track is not taken for a commentary unasked. It may be a crowd with no voice, another mix, or the studio's talkback.
func (p *picker) unlikely(t demux.Track) string {
	switch {
	case languageOf(t) == "":
		return "it names no language"
	case t.Special:
		return "it is marked as not for everyone"
	case slices.ContainsFunc(p.picked, func(k pick) bool {
		return k.Language == languageOf(t) && madeUpName.ReplaceAllString(p.tracks[k.index].Name, "") == madeUpName.ReplaceAllString(t.Name, "")
	}):
		return "another has its language"
	}
	return ""
}

// names returns some of those that are picked, for the log.
func (p *picker) names(from int) string {
	var all []string
	for _, k := range p.picked[from:] {
		all = append(all, describe(k.index, demux.Track{Language: k.Language, Name: k.Name}))
	}
	return strings.Join(all, ", ")
}

// mainTrack returns the sound track that the operator has named or, failing that, the default, and whether it is the first.
func (r *run) mainTrack(tracks []demux.Track) (chosen int, named bool) {
	wish, _, _ := strings.Cut(r.SoundTrack, "=")
	best := -1
	for i, t := range tracks {
		if rank := map[bool]int{true: 4}[isNamed(i, t, wish)] + map[bool]int{false: 2}[t.Empty] + map[bool]int{true: 1}[t.Default]; rank > best {
			chosen, best = i, rank
		}
	}
	return chosen, best >= 4
}

// choose returns the main sound track, and picks the commentaries. It logs any change in those.
func (r *run) choose(tracks []demux.Track) int {
	if len(tracks) == 0 || r.source.Mute {
		return -1
	} else if slices.Equal(tracks, r.sounds.tracks) { // a transport stream lists them ten times a second
		return r.sounds.picked[0].index
	}
	chosen, named := r.mainTrack(tracks)
	wish, name, _ := strings.Cut(r.SoundTrack, "=")
	p := picker{tracks: tracks, most: 1 + extras.MaxCommentaries, picked: []pick{{chosen, label(tracks[chosen], name, "Main", nil)}}}
	missing := p.take(r.Commentaries, p.unlikely)
	r.sounds = p
	r.labels.Store(new(labelsOf(p.picked)))
	// Once on air, any sound is better than none.
	if said, isMissing := fmt.Sprint(p.picked, p.leftOut), wish != "" && !named; isMissing && !r.hasBeenUp.Load() {
		var names []string
		for i, t := range tracks {
			names = append(names, describe(i, t))
		}
		r.stop(fmt.Errorf("it has no sound track %q; give --sound-track one of %q", wish, names))
	} else if was := r.listed.Swap(&said); was == nil || *was != said {
		if r.gained.Store(true); len(tracks) > 1 || isMissing {
			r.log.Info("the feed's sound tracks; --sound-track and --commentaries choose others, and a commentary needs a relay or a CDN",
				"taken", describe(chosen, tracks[chosen]), "commentaries", p.names(1), "left_out", strings.Join(p.leftOut, ", "))
		}
		r.warnOf("--commentaries", missing)
	}
	return chosen
}

// pickSubtitles returns those to carry, and logs any change in them.
func (r *run) pickSubtitles(tracks []demux.Track) []pick {
	p := picker{tracks: tracks, most: extras.MaxSubtitles}
	missing := p.take(r.Subtitles, func(demux.Track) string { return "" })
	if said := fmt.Sprint(p.picked, p.leftOut, missing); *cmp.Or(r.subtitled.Swap(&said), new("")) != said {
		if len(tracks) > 0 {
			r.log.Info("the feed's subtitles; --subtitles chooses others", "carried", p.names(0), "left_out", strings.Join(p.leftOut, ", "))
		}
		r.warnOf("--subtitles", missing)
	}
	return p.picked
}

func (r *run) warnOf(flag string, missing []string) {
	if len(missing) > 0 {
		r.log.Warn(flag+" names a track that the feed lacks, or that cannot be carried; the broadcast goes on without it", "missing", strings.Join(missing, ", "))
	}
}
