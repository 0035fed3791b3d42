package folder

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/origin/settings"
)

// A channel with an empty folder may be new, or may have lost its disk. The key and the tokens are elsewhere, so it would go on air with
// another link and no programme. The RegisterFile tells the two apart. A member of a group needs none, since it never begins by itself.

// unknown stands in the RegisterFile for a broadcast that a channel may have had.
const unknown = "?"

// registering is held while that is rewritten, which any channel may do.
var registering sync.Mutex

// register returns the broadcast that each channel last had.
func (f Folder) register() map[string]string {
	all := map[string]string{}
	text, _ := textfile.Read(filepath.Join(f.Path, RegisterFile)) // most origins have none
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) == 2 {
			all[words[0]] = words[1]
		}
	}
	return all
}

// isEmpty reports whether a channel's folder has no sign of any broadcast. Its archive is none, since that may be a disk of its own.
func (f Folder) isEmpty() bool {
	return !f.Has(BroadcastsDir) && !f.Has(CurrentFile) && !f.Has(UsedFile)
}

// Register brings the RegisterFile up to date, or in a group the SeenFile. If the data folder is a copy, or is standing in for one that was lost,
// it cannot tell that a channel is new.
func (f Folder) Register(origin settings.Config, wasLost bool) error {
	registering.Lock()
	defer registering.Unlock()
	if len(origin.Members) > 1 {
		return f.noteSeen()
	}
	all, listed := f.register(), origin.Listed()
	inDoubt := wasLost || f.Has(RegisterFile) && !f.isOriginal(RegisterFile, f.Birth(RegisterFile))
	for _, name := range listed {
		if inDoubt && all[name] == "" && f.ofChannel(name).isEmpty() {
			all[name] = unknown
		}
	}
	maps.DeleteFunc(all, func(name, _ string) bool { return !slices.Contains(listed, name) && !f.ofChannel(name).Has(".") }) // it was deleted
	for _, name := range slices.Concat(f.Channels(), listed) {
		current, _ := f.ofChannel(name).Broadcast(settings.Config{}) // the channel reports one that is damaged
		if current == "" {
			continue
		} else if slices.Contains(listed, name) { // it may have been renamed
			maps.DeleteFunc(all, func(_, broadcast string) bool { return broadcast == current })
		}
		all[name] = current
	}
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(all)) {
		lines = append(lines, name+" "+all[name])
	}
	if err := f.Note(RegisterFile, strings.Join(lines, "\n")); err != nil {
		return err
	}
	return f.Note(RegisterFile+BirthSuffix, f.Birth(RegisterFile))
}

// MayNotBeNew reports whether a channel was first listed in a data folder that was lost or copied.
func MayNotBeNew(own settings.Config) bool {
	return Peek(own.Home()).register()[own.ChannelName()] == unknown
}

// WasLost reports whether a channel's settings name a broadcast of which its folder has no trace.
func WasLost(own settings.Config) bool { return own.Name != "" && !Peek(own.Data).Has(BroadcastsDir) }

// CheckKept refuses a channel that would begin another broadcast by itself, only because its folder has been lost.
func CheckKept(own settings.Config) error {
	home, name := Peek(own.Home()), own.ChannelName()
	had := home.register()[name]
	if had == "" || own.Name != "" || len(own.Members) > 1 || !Peek(own.Data).isEmpty() || !slices.Contains(own.Origin().Listed(), name) {
		return nil
	}
	why := fmt.Sprintf("though it had the broadcast %q", had)
	if had == unknown {
		why = "and a data folder that was lost or copied cannot tell whether the channel is new"
	}
	return fmt.Errorf("%s has no ledger, %s; put its files back, or set broadcast to the name in its link, "+
		"or to begin another, delete its line from %s", own.Data, why, filepath.Join(home.Path, RegisterFile))
}
