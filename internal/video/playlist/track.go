package playlist

import (
	"cmp"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"layermesh/internal/video/identity"
)

const (
	// A backup's BANDWIDTH may be measured apart, and so differ by up to backupSlack. No two rungs of a ladder are that close.
	backupSlack = 0.03
	// A variant's may change by up to rateSlack between two readings in which others have come or gone.
	rateSlack = 0.25
)

// soundCodecs are the families that are not of pictures, with those of subtitles.
var soundCodecs = strings.Fields("mp4a ac-3 ec-3 ac-4 opus flac alac mp3 dtsc dtse dtsh dtsx mhm1 mha1 apac wvtt stpp")

// Variant is one quality of a programme.
type Variant struct {
	Bandwidth  int    // at its peak, in bit/s; 0 if that is not given
	Average    int    // in bit/s, if given
	Codecs     string // as "avc1.64001f,mp4a.40.2", if given
	Resolution string // as "1280x720", if given
	HDR        bool
	Sound      []Rendition
	Subtitles  []Rendition
	File       *url.URL // if it and its sound are each one file, with no list
	Clip       Clip     // of that

	routes                        []route
	id, pathway, group, textGroup string
	fps, score                    float64
	spatial                       bool // it is for a headset
	rank, peers                   int  // among those that differ only in their rates
}

// Clip is the part of a file that is to be played, by its own times. Its length is 0 if that is not given.
type Clip struct{ From, Length time.Duration }

// Identity is what a rendition is known by.
type Identity = identity.Track

// Rendition is a sound track, or one of subtitles, that a variant may be played with.
type Rendition struct {
	Identity
	Default bool
	File    *url.URL // if it is one file
	Clip    Clip     // of that

	routes                          []route
	group, channels, codecs, format string
	rivals                          []string // the names of those in its group that have its language
	number, merit                   int      // in its group
	isText                          bool
}

// IsApart reports whether it has a list of its own, and is not in the variant's segments.
func (r Rendition) IsApart() bool { return len(r.routes) > 0 }

// Format returns what the ladder says of the codec or the type of some subtitles, if anything.
func (r Rendition) Format() string { return r.format }

// Is reports whether two are read from one list.
func (r Rendition) Is(other Rendition) bool {
	return r.IsApart() && other.IsApart() && r.routes[0].is(other.routes[0])
}

// Track is something to follow. It is known by what it is, since its addresses and its rate may differ at each reading of the ladder.
type Track struct {
	routes func(offer) []route
	isBest bool
}

// BestTrack is the best variant that plays as it is on an ordinary screen. While that fails, the next best stands in for it.
func BestTrack() Track {
	return Track{isBest: true, routes: func(o offer) []route {
		all := ranked(o.variants)
		routes := slices.Clone(all[0].routes)
		for _, v := range all[1:] {
			for _, r := range v.routes {
				r.standIn = true
				if v.canReplace(all[0]) {
					routes = append(routes, r)
				}
			}
		}
		return routes
	}}
}

// ranked returns variants from the best down.
func ranked(variants []Variant) []Variant {
	return slices.SortedStableFunc(slices.Values(variants), func(b, a Variant) int {
		return cmp.Or(
			compareBools(!a.spatial, !b.spatial), compareBools(!a.HDR, !b.HDR),
			cmp.Compare(a.score, b.score), byBandwidth(a, b), cmp.Compare(a.Average, b.Average), cmp.Compare(a.pixels(), b.pixels()))
	})
}

func (v Variant) pixels() float64 {
	width, height, _ := strings.Cut(v.Resolution, "x")
	return decimal(width) * decimal(height)
}

func (v Variant) canReplace(best Variant) bool {
	apart := func(v Variant) bool { return slices.ContainsFunc(v.Sound, Rendition.IsApart) }
	return v.HDR == best.HDR && v.spatial == best.spatial && apart(v) == apart(best)
}

// Track returns the variant's.
func (v Variant) Track() Track {
	return Track{routes: func(o offer) []route {
		if i := slices.IndexFunc(o.variants, v.hasIDOf); i >= 0 {
			return o.variants[i].routes
		}
		peers := v.peersIn(o.variants)
		if len(peers) == max(v.peers, 1) {
			return peers[v.rank].routes
		}
		slices.SortStableFunc(peers, func(a, b Variant) int { return cmp.Compare(v.distance(a), v.distance(b)) })
		if len(peers) > 0 && v.distance(peers[0]) <= rateSlack {
			return peers[0].routes
		}
		return v.routes
	}}
}

// Track returns that of a rendition which is apart.
func (r Rendition) Track() Track {
	return Track{routes: func(o offer) (routes []route) {
		if r.routes[0].part != "" { // a manifest has all its tracks at one address
			return r.routes
		}
		for _, other := range append(slices.Concat(o.sounds...), o.subtitles...) {
			if r.isSame(other) && (routes == nil || other.group == r.group && other.Name == r.Name) {
				routes = other.routes
			}
		}
		if routes == nil {
			return r.routes
		}
		return routes
	}}
}

// isSame reports whether one in another group, or in another reading of the ladder, is the same track.
// Its name may differ, unless that is all that tells it from another in its language.
func (r Rendition) isSame(other Rendition) bool {
	if r.ID != "" && other.ID != "" {
		return r.isText == other.isText && r.ID == other.ID
	}
	renamed := !slices.Contains(r.rivals, other.Name) && !slices.Contains(other.rivals, r.Name)
	isOnly := len(r.rivals) == 1 && len(other.rivals) == 1
	return r.isAlike(other) && (r.Name == other.Name || renamed && (isOnly || r.group != other.group && r.number == other.number))
}

func (r Rendition) isAlike(other Rendition) bool {
	return r.isText == other.isText && r.Tag() == other.Tag() && r.Special == other.Special && r.Role == other.Role &&
		r.channels == other.channels && r.codecs == other.codecs
}

func (v Variant) hasIDOf(other Variant) bool { return v.id != "" && v.id == other.id }

// distance returns by what share two rates differ.
func (v Variant) distance(other Variant) float64 {
	return math.Abs(float64(v.Bandwidth-other.Bandwidth)) / float64(max(v.Bandwidth, other.Bandwidth, 1))
}

// peersIn returns those that differ from it only in their rates. A codec's level may follow the rate.
func (v Variant) peersIn(variants []Variant) []Variant {
	return slices.DeleteFunc(slices.Clone(variants), func(other Variant) bool {
		return v.Resolution != other.Resolution || v.HDR != other.HDR || family(v.codecs(false)) != family(other.codecs(false))
	})
}

func family(codec string) string {
	name, _, _ := strings.Cut(strings.ToLower(codec), ".")
	return name
}

// codecs returns those of its sound, or else of its pictures.
func (v Variant) codecs(ofSound bool) string {
	all := strings.FieldsFunc(v.Codecs, func(r rune) bool { return r == ',' || r == ' ' })
	return strings.Join(slices.DeleteFunc(all, func(codec string) bool { return slices.Contains(soundCodecs, family(codec)) != ofSound }), ",")
}

// PictureCodec returns the family of its pictures' codec, such as "avc1", or "" if it does not say.
func (v Variant) PictureCodec() string { return family(v.codecs(false)) }

// isOnlySound goes by its size too, since some packagers leave a picture's codec out.
func (v Variant) isOnlySound() bool {
	return v.Codecs != "" && v.PictureCodec() == "" && v.pixels() == 0
}

func (v Variant) sharesList(other Variant) bool { return v.routes[0].is(other.routes[0]) }

// withSoundOf merges two listings of the same pictures. It keeps the leaner, whose sound is the plainer, with any languages that only the other has.
func (v Variant) withSoundOf(other Variant) Variant {
	if other.Bandwidth < v.Bandwidth {
		v, other = other, v
	}
	for _, r := range other.Sound {
		if !slices.ContainsFunc(v.Sound, func(had Rendition) bool { return had.Language == r.Language }) {
			r.Default = false
			v.Sound = append(slices.Clip(v.Sound), r)
		}
	}
	return v
}

// isBackedBy reports whether another is the same variant from another server (RFC 8216, 6.2.3), or by another pathway.
func (v Variant) isBackedBy(other Variant) bool {
	alike := v.Resolution == other.Resolution && v.codecs(false) == other.codecs(false) && v.HDR == other.HDR && v.fps == other.fps && v.spatial == other.spatial
	return v.hasIDOf(other) || alike && v.distance(other) <= backupSlack
}

func (v Variant) withBackup(other Variant) Variant {
	v.routes = withRoutes(v.routes, other.routes)
	return v
}

func withRoutes(routes, more []route) []route {
	for _, r := range more {
		if !slices.ContainsFunc(routes, r.is) {
			routes = append(slices.Clip(routes), r)
		}
	}
	return routes
}
