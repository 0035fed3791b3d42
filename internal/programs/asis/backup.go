package asis

// A backup packager need not make the same bytes as the main one, and nothing shows which of them viewers are using. So each is a track
// of its own, and a backup's files are signed only under names that the main one's cannot have. See journal/a-guest-at-the-cdn.md.

import (
	"errors"
	"slices"
	"strings"
	"time"

	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

const (
	// A backup is followed once the packager before it has been failing for lostAfter, as players would by then.
	lostAfter = 3 * time.Second
	// They stay on it, so it is followed until that has been well for backupFor.
	backupFor = 5 * time.Minute
)

var errLikeMain = errors.New("its files' paths are like the main packager's, whose bytes may be others; give the backup a folder of its own")

// packager is one of those that make a rendition.
type packager struct {
	rendition string
	backup    int // 0 for the main one
}

// in returns its listing.
func (p packager) in(all []playlist.Listing) (playlist.Listing, bool) {
	i := slices.IndexFunc(all, func(l playlist.Listing) bool { return l.Name == p.rendition })
	if i < 0 {
		return playlist.Listing{}, false
	} else if p.backup == 0 {
		return all[i], true
	}
	return all[i].Backup(p.backup)
}

// wanted returns the packagers that are to be followed, by their tracks' names. The best renditions have the room for backups first.
func (c *carrier) wanted(video []playlist.Listing) map[string]packager {
	all := map[string]packager{}
	for _, l := range video {
		all[l.Name] = packager{rendition: l.Name}
	}
	for _, l := range slices.Backward(video) {
		for n, before := 1, l.Name; len(all) < tracks.Most; n++ {
			backup, exists := l.Backup(n)
			if t := c.tracks[before]; !exists || t == nil || !t.wasLost() {
				break
			}
			all[backup.Name], before = packager{l.Name, n}, backup.Name
		}
	}
	return all
}

// noteList takes whether the track's list is failing, or is growing.
func (t *track) noteList(fails bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case !fails:
		t.failing = time.Time{}
	case t.failing.IsZero():
		t.failing = time.Now()
	case time.Since(t.failing) >= lostAfter:
		t.lost = time.Now()
	}
}

func (t *track) wasLost() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.lost) < backupFor
}

// twins returns the paths that a backup's file would have at the packagers before it, and those that they were last seen to give.
func (c *carrier) twins(all []playlist.Listing, p packager, file string) (paths []string) {
	own, _ := p.in(all)
	for n := range p.backup {
		other, found := packager{p.rendition, n}.in(all)
		if !found || own.Name == "" {
			return []string{file}
		}
		newest, seen := c.newest.Load(other.Name)
		if seen {
			paths = append(paths, newest.(string))
		}
		// In one folder, only their files' own names can tell them apart.
		if rest, within := strings.CutPrefix(file, own.Folder()); within && other.Folder() != own.Folder() {
			paths = append(paths, other.Folder()+rest)
		} else if !seen {
			return []string{file}
		}
	}
	return paths
}

// mayFitAny reports whether a pattern fits any of some paths, or would if that had another number.
func mayFitAny(pattern tracks.Pattern, paths []string) bool {
	pattern.Begins = strings.TrimRight(pattern.Begins, digits)
	return slices.ContainsFunc(paths, func(file string) bool { return fits(pattern, file) })
}
