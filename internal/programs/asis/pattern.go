package asis

import (
	"path"
	"slices"
	"strings"

	"layermesh/internal/network/tracks"
)

const digits = "0123456789"

// learn returns the pattern of some paths that fits none of the others. It has as few of their parts as it can, since one may be a token.
func learn(own, others []string) (tracks.Pattern, bool) {
	var loose, exact []tracks.Pattern
	for parts := 1; parts <= strings.Count(own[0], "/"); parts++ {
		var names []string
		for _, p := range own {
			names = append(names, tracks.LastParts(p, parts))
		}
		found := patterns(names)
		loose, exact = append(loose, found[0]), append(exact, found[1:]...)
	}
	for _, pattern := range append(loose, exact...) {
		fits := func(p string) bool { return fits(pattern, p) }
		if !slices.ContainsFunc(others, fits) && !slices.ContainsFunc(own, func(p string) bool { return !fits(p) }) {
			return pattern, true
		}
	}
	return tracks.Pattern{}, false
}

func fits(pattern tracks.Pattern, path string) bool {
	_, fits := pattern.Name(path, tracks.Whole)
	return fits
}

// patterns returns those that some names have in common. The first leaves out all of the number that counts them.
// The rest have more and more of its digits, for a packager that puts the rendition's own number just before that.
func patterns(names []string) []tracks.Pattern {
	begins, ends := names[0], ""
	for _, name := range names {
		for !strings.HasPrefix(name, begins) {
			begins = begins[:len(begins)-1]
		}
	}
	if begins == names[0] { // there is only one, which may be followed by others
		begins = strings.TrimSuffix(begins, path.Ext(begins))
		if last := strings.LastIndexAny(begins, digits); last > strings.LastIndex(begins, "/") {
			begins = begins[:last+1]
		}
	}
	ends = names[0][len(begins):]
	for _, name := range names {
		for !strings.HasSuffix(name[len(begins):], ends) {
			ends = ends[1:]
		}
	}
	var all []tracks.Pattern
	for n := len(strings.TrimRight(begins, digits)); n <= len(begins); n++ {
		all = append(all, tracks.Pattern{Begins: strings.ToValidUTF8(begins[:n], ""), Ends: strings.ToValidUTF8(strings.TrimLeft(ends, digits), "")})
	}
	return all
}
