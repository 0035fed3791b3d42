package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/settings"
)

// Channels returns those that have a folder in this one, whether or not the settings still list them.
func (f Folder) Channels() (names []string) {
	entries, _ := os.ReadDir(filepath.Join(f.Path, lineup.Folder)) // most origins have none
	for _, entry := range entries {
		if lineup.CheckName(entry.Name()) == nil && entry.Name() != lineup.Main {
			names = append(names, entry.Name())
		}
	}
	return names
}

// allUsed returns the lines of this folder's UsedFile, and of those that can be read of its channels'. They have one key.
func (f Folder) allUsed() ([]string, error) {
	all, err := f.usedLines()
	for _, name := range f.Channels() {
		lines, _ := Peek(filepath.Join(f.Path, lineup.Folder, name)).usedLines() // that channel reports it, and must not stop this one
		all = append(all, lines...)
	}
	return all, err
}

// Provide makes the key and the tokens, unless the folder has them, before several channels begin to share them. It reports whether the key is new.
func (f Folder) Provide(cfg settings.Config) (madeKey bool, err error) {
	madeKey = f.NeedsKey(cfg)
	if madeKey {
		err = f.makeKey(cfg)
	}
	if err == nil {
		_, _, err = f.Tokens()
	}
	return madeKey, err
}

// drawName returns one that no broadcast has had.
func drawName(cfg settings.Config) string {
	if cfg.IsMain() {
		return time.Now().Format("2006-01-02-") + drawLetters()
	}
	return settings.Stem(cfg.ChannelName()) + drawLetters()
}

// Pick returns the settings of the channel that a command is for, given the origin's and a name, which may be empty if there is only one.
// Unless the settings are from a file, every channel that has a folder may be running.
func Pick(cfg settings.Config, fromFile bool, name string) (settings.Config, error) {
	running, stored := cfg.ChannelNames(), Peek(cfg.Data).Channels()
	if len(stored) > 0 && Peek(cfg.Data).Has(CurrentFile) {
		stored = append(stored, lineup.Main)
	}
	if !fromFile && len(stored) > 0 {
		running = stored
	}
	known := slices.Compact(slices.Sorted(slices.Values(slices.Concat(running, stored))))
	switch {
	case name == "" && len(running) == 1:
		name = running[0]
	case name == "":
		return cfg, fmt.Errorf("this origin has several channels; name one with --channel: %s", strings.Join(running, ", "))
	case !slices.Contains(known, name) && (fromFile || len(stored) > 0):
		return cfg, fmt.Errorf("this origin has no channel %.80q; it has %s", name, strings.Join(known, ", "))
	}
	if !fromFile {
		cfg = cfg.Beside(running)
	}
	return cfg.Channel(name)
}

// AwaitsKey reports whether a channel's origin has yet to make its key.
func AwaitsKey(cfg settings.Config) bool {
	if !cfg.IsMain() && cfg.Key == filepath.Join(cfg.Home(), KeyFile) {
		cfg.Key = ""
	}
	return Peek(cfg.Home()).NeedsKey(cfg)
}

// Commanded returns a channel's CommandedFile. One that has yet to have a broadcast takes the latest of the others', so that no retired relay comes back with it.
func Commanded(cfg settings.Config) (text []byte, err error) {
	path := filepath.Join(cfg.Data, CommandedFile)
	if Peek(cfg.Data).Has(LinkFile) || Peek(cfg.Data).Has(CommandedFile) {
		return os.ReadFile(path)
	}
	others := []string{cfg.Home()}
	for _, name := range Peek(cfg.Home()).Channels() {
		others = append(others, filepath.Join(cfg.Home(), lineup.Folder, name))
	}
	var latest time.Time
	for _, other := range others {
		if info, err := os.Stat(filepath.Join(other, CommandedFile)); err == nil && info.ModTime().After(latest) {
			path, latest = filepath.Join(other, CommandedFile), info.ModTime()
		}
	}
	return os.ReadFile(path)
}
