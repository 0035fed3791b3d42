package playlist

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// mostFiles is how many of a DASH track's latest are listed.
const mostFiles = 32

// representation is one of a period's, with the name by which it is known in any period.
type representation struct {
	Listing
	set, own element
}

// representations returns the period's. Those for fast forward count as other than video.
func (e element) representations() (all []representation) {
	for _, set := range e.AdaptationSet {
		for _, own := range set.Representation[:min(len(set.Representation), mostListed)] {
			isVideo := strings.HasPrefix(cmp.Or(set.Content, set.Mime, own.Mime), "video") && !set.says("trickmode")
			all = append(all, representation{Listing{Name: "other " + own.ID, Video: isVideo}, set, own})
		}
	}
	slices.SortStableFunc(all, func(a, b representation) int {
		return cmp.Or(compareBools(b.Video, a.Video), cmp.Compare(a.own.Bandwidth, b.own.Bandwidth))
	})
	var video []Listing
	for i, r := range all {
		if r.Video {
			all[i].Name = videoName(video, cmp.Or(r.own.Height, r.set.Height))
			video = append(video, all[i].Listing)
		}
	}
	return all
}

// dashListings returns those of the latest period that has begun, and is not a break. If a break has filled the manifest, they are those from before.
func dashListings(text []byte, asked *url.URL, from provenance, before []Listing) (all []Listing, _ error) {
	manifest, err := readManifest(text)
	if err != nil {
		return nil, err
	}
	present := 0
	starts, ends := manifest.periods()
	marks := manifest.marks(starts)
	isBreak := func(i int) bool { return marks.left(starts[i].duration()) > 0 }
	for i := range manifest.Period {
		if manifest.window(starts[i], ends[i], from.clock()).to > 0 && !isBreak(i) {
			present = i
		}
	}
	for _, r := range manifest.Period[present].representations() {
		all = append(all, r.Listing)
	}
	if isBreak(present) && len(before) > 0 {
		all = slices.Clone(before)
	}
	for i, l := range all {
		all[i].routes = []route{{address: cmp.Or(manifest.moved(from.address), asked), part: l.Name}}
	}
	if len(all) == 0 || !all[0].Video {
		return nil, Refusal{errors.New("it has no picture")}
	}
	return all, nil
}

// moved returns where a manifest says that it is to be read again, as it does for a session, or nil.
func (e element) moved(base *url.URL) *url.URL {
	if e.Location == "" {
		return nil
	}
	return locate(base, strings.TrimSpace(e.Location))
}

// nearest returns the period's representation of a name. If it has none, as an advert may not, any other shows how its time goes by.
func (e element) nearest(name string) (r representation, isOwn bool) {
	for _, r = range slices.Backward(e.representations()) {
		if r.Name == name {
			return r, true
		}
	}
	return r, false
}

// track returns the representation's, whatever its DRM, and whether its files are offered bit by bit.
func (r representation) track(address *url.URL, manifest, period element) (_ dashTrack, parts bool, _ error) {
	levels := []element{manifest, period, r.set, r.own}
	for j, level := range levels {
		levels[j].ContentProtection = nil
		parts = parts || level.SegmentTemplate.Complete == "false"
	}
	t, err := newTrack(address, levels...)
	return t, parts, err
}

func dashFiles(text []byte, name string, from provenance) (Files, error) {
	manifest, err := readManifest(text)
	if err != nil {
		return Files{}, err
	}
	files := Files{Ended: manifest.Type != "dynamic"}
	starts, ends := manifest.periods()
	marks := manifest.marks(starts)
	for i, period := range manifest.Period {
		r, isOwn := period.nearest(name)
		t, parts, err := r.track(from.address, manifest, period)
		files.Parts = files.Parts || isOwn && parts
		if err != nil && isOwn {
			return files, Refusal{fmt.Errorf("%w, so it cannot be followed live", err)}
		}
		if err != nil || t.Length == 0 && t.Timeline == nil { // its timeline has yet to have a first segment
			continue
		}
		w := manifest.window(starts[i], ends[i], from.clock())
		w.most = mostFiles
		for _, e := range t.entries(w) {
			if cue := marks.cue(starts[i].duration()+e.at, e.length); isOwn || cue.InBreak {
				files.All = append(files.All, fileOf(e, cue))
			}
		}
		files.Foreseen = files.Foreseen || isOwn && t.isForeseen()
	}
	files.All = latest(files.All, mostFiles)
	return files, nil
}
