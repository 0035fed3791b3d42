package playlist

import (
	"cmp"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// mostListed bounds the variants and the renditions that are read, since each is compared with all the others. Ladders have dozens.
const mostListed = 1024

// offer is what a ladder has. It always has a variant.
type offer struct {
	variants  []Variant
	sounds    [][]Rendition
	subtitles []Rendition
	isMaster  bool // so reading it again may give other addresses
	remarks
}

// masterParser has what a master playlist's tags have said so far.
type masterParser struct {
	*document
	variants  []Variant
	sounds    []Rendition
	subtitles []Rendition
	next      *Variant // which awaits its address
	pathway   string   // the one to begin with
}

// parseOffer reads a playlist of either kind. A list of segments is its own only variant.
func parseOffer(text []byte, asked, base *url.URL) (offer, error) {
	d, err := readDocument(text, asked, base, nil)
	if err != nil {
		return offer{}, err
	}
	p := masterParser{document: d}
	for _, t := range d.tags {
		p.tag(t)
	}
	if len(p.variants) == 0 {
		l, err := parseList(d, list{})
		return offer{variants: []Variant{{routes: []route{{address: asked}}}}, remarks: l.remarks}, err
	}
	return p.offer(), d.err
}

func (p *masterParser) tag(t tag) {
	switch t.name {
	case "EXT-X-STREAM-INF":
		p.next = new(variantOf(p.attributes(t.value)))
	case "":
		p.variant(t.value)
	case "EXT-X-MEDIA":
		p.rendition(p.attributes(t.value))
	case "EXT-X-SESSION-KEY": // any other method is refused by the lists that have it
		p.encrypted = p.encrypted || p.attributes(t.value)["METHOD"] == "AES-128"
	case "EXT-X-CONTENT-STEERING":
		p.pathway = p.attributes(t.value)["PATHWAY-ID"]
		p.leave("the ladder's steering server is not asked; its other pathways are used as backups")
	case "EXT-X-SESSION-DATA":
		p.leave("the ladder's EXT-X-SESSION-DATA is not carried")
	case "EXT-X-START":
		p.leave(startIsUnused)
	}
}

// hdrCodec matches Dolby Vision that has no base in SDR, and the brands of a base that is in HDR (RFC 8216bis, 4.4.6.2).
var hdrCodec = regexp.MustCompile(`^(.*,)?\s*(dvh1|dvhe|dav1)\.[^;]*;|/(db1p|db4h|db4g|cdm4)`)

func variantOf(a attributes) Variant {
	v := Variant{
		Bandwidth: int(decimal(a["BANDWIDTH"])), Average: int(decimal(a["AVERAGE-BANDWIDTH"])), Codecs: a["CODECS"], Resolution: a["RESOLUTION"],
		id: a["STABLE-VARIANT-ID"], pathway: a["PATHWAY-ID"], group: a["AUDIO"], textGroup: a["SUBTITLES"], fps: decimal(a["FRAME-RATE"]), score: decimal(a["SCORE"]),
	}
	v.HDR = a["VIDEO-RANGE"] != "SDR"
	if a["VIDEO-RANGE"] == "" {
		v.HDR = hdrCodec.MatchString(v.Codecs + ";" + a["SUPPLEMENTAL-CODECS"])
	}
	v.spatial = a["REQ-VIDEO-LAYOUT"] != "" && a["REQ-VIDEO-LAYOUT"] != "CH-MONO"
	return v
}

func (p *masterParser) variant(name string) {
	if p.next != nil && len(p.variants) < mostListed {
		p.next.routes = p.routeTo(p.expand(name, true))
		p.next.routes[0].rate = p.next.Bandwidth
		p.variants = append(p.variants, *p.next)
	}
	p.next = nil
}

func (p *masterParser) routeTo(name string) []route {
	return []route{{address: p.locate(name), imports: p.variables}}
}

func (p *masterParser) rendition(a attributes) {
	switch {
	case a["TYPE"] == "SUBTITLES":
		p.subtitle(a)
	case a["TYPE"] == "VIDEO" && a["URI"] != "" && a["DEFAULT"] != "YES":
		p.leave("the ladder's other view %.60q is not carried", a["NAME"])
	case a["TYPE"] == "AUDIO" && len(p.sounds) < mostListed:
		r := Rendition{Identity: identityOf(a), group: a["GROUP-ID"], channels: a["CHANNELS"], merit: meritOf(a)}
		if a["URI"] != "" {
			r.routes = p.routeTo(a["URI"])
		}
		p.sounds = append(p.sounds, r)
	}
}

func identityOf(a attributes) Identity {
	t := Identity{ID: a["STABLE-RENDITION-ID"], Name: a["NAME"], Language: a["LANGUAGE"]}
	t.Special = strings.Contains(a["CHARACTERISTICS"], "describes-video")
	if a["FORCED"] == "YES" {
		t.Role = "forced"
	}
	return t
}

// subtitle takes a rendition of those. One whose address cannot be used is left out, and is no fault of the ladder's.
func (p *masterParser) subtitle(a attributes) {
	before := p.err
	p.err = nil
	r := Rendition{Identity: identityOf(a), group: a["GROUP-ID"], routes: p.routeTo(a["URI"]), isText: true}
	if message := fmt.Sprintf("the ladder's subtitles %.60q are not carried", r.Name); p.err != nil || a["URI"] == "" || len(p.subtitles) >= mostReported/2 {
		p.leave("%s", message)
	} else {
		p.subtitles, p.ifUnread = append(p.subtitles, r), append(p.ifUnread, message)
	}
	p.err = before
}

// meritOf says how fit a sound track is to be played when nobody has chosen one.
func meritOf(a attributes) int {
	switch {
	case a["DEFAULT"] == "YES":
		return 3
	case strings.Contains(a["CHARACTERISTICS"], "describes-video"):
		return 0
	case a["AUTOSELECT"] == "YES":
		return 2
	}
	return 1
}

func (p *masterParser) offer() offer {
	later := func(v Variant) bool { return v.pathway != p.pathway }
	slices.SortStableFunc(p.variants, func(a, b Variant) int { return compareBools(later(a), later(b)) })
	p.subtitles = slices.Concat(backUp(grouped(p.subtitles))...)
	o := offer{isMaster: true, remarks: p.remarks, sounds: p.groups(), subtitles: p.subtitles}
	for i, v := range p.variants {
		p.variants[i].Subtitles = v.subtitlesIn(p.subtitles)
		if g := slices.IndexFunc(o.sounds, func(group []Rendition) bool { return group[0].group == v.group }); g >= 0 {
			p.variants[i].Sound = o.sounds[g]
		}
	}
	o.variants = slices.DeleteFunc(slices.Clone(p.variants), Variant.isOnlySound)
	if len(o.variants) == 0 { // whatever wants pictures will say that it has none
		o.variants = p.variants
	}
	o.variants = fold(fold(o.variants, Variant.sharesList, Variant.withSoundOf), Variant.isBackedBy, Variant.withBackup)
	slices.SortStableFunc(o.variants, byBandwidth)
	for i, v := range o.variants {
		o.variants[i].rank, o.variants[i].peers = len(v.peersIn(o.variants[:i])), len(v.peersIn(o.variants))
	}
	return o
}

func (v Variant) subtitlesIn(all []Rendition) (own []Rendition) {
	for _, r := range all {
		if r.group == v.textGroup {
			own = append(own, r)
			own[len(own)-1].format = v.Codecs
		}
	}
	return own
}

func byBandwidth(a, b Variant) int { return cmp.Compare(a.Bandwidth, b.Bandwidth) }

// groups returns the sound tracks that variants name, each with its backups, and one in each group as its default.
func (p *masterParser) groups() (groups [][]Rendition) {
	for _, v := range slices.SortedStableFunc(slices.Values(p.variants), byBandwidth) {
		group := slices.DeleteFunc(slices.Clone(p.sounds), func(r Rendition) bool { return r.group != v.group })
		if len(group) == 0 || slices.ContainsFunc(groups, func(g []Rendition) bool { return g[0].group == v.group }) {
			continue
		}
		usual := 0
		for i, r := range group {
			group[i].codecs = v.codecs(true)
			if r.merit > group[usual].merit {
				usual = i
			}
		}
		group[usual].Default = true
		groups = append(groups, group)
	}
	return backUp(groups)
}

func grouped(all []Rendition) (groups [][]Rendition) {
	for _, r := range all {
		g := slices.IndexFunc(groups, func(group []Rendition) bool { return group[0].group == r.group })
		if g < 0 {
			g, groups = len(groups), append(groups, nil)
		}
		groups[g] = append(groups[g], r)
	}
	return groups
}

// backUp gives each rendition its place in its group, and the routes of the same track in other groups.
func backUp(groups [][]Rendition) [][]Rendition {
	for _, group := range groups {
		names := map[string][]string{}
		for _, r := range group {
			names[r.Tag()] = append(names[r.Tag()], r.Name)
		}
		for i, r := range group {
			group[i].number, group[i].rivals = i, names[r.Tag()]
		}
	}
	all := slices.Concat(groups...)
	for _, group := range groups {
		for i, r := range group {
			for _, other := range all {
				if r.IsApart() && other.group != r.group && r.isSame(other) {
					group[i].routes = withRoutes(group[i].routes, other.routes)
				}
			}
		}
	}
	return groups
}

// fold merges each variant into the first that it belongs with.
func fold(variants []Variant, belongs func(Variant, Variant) bool, merge func(Variant, Variant) Variant) (folded []Variant) {
	for _, v := range variants {
		i := slices.IndexFunc(folded, func(first Variant) bool { return belongs(first, v) })
		if i < 0 {
			folded = append(folded, v)
		} else {
			folded[i] = merge(folded[i], v)
		}
	}
	return folded
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
