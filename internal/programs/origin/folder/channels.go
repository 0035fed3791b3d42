package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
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

// Stored returns the channels that have had a broadcast here, the main one included.
func (f Folder) Stored() []string {
	return slices.DeleteFunc(append(f.Channels(), lineup.Main), func(name string) bool { return !f.ofChannel(name).hasRun() })
}

// hasRun reports whether a channel's folder has more than a name, which is all that an import gives it.
func (f Folder) hasRun() bool {
	recorded, _ := archive.Labels(filepath.Join(f.Path, settings.ArchiveDir)) // the channel reports a folder that cannot be read
	return f.Has(BroadcastsDir) || len(recorded) > 0
}

// NoteMain keeps the [settings.MainFile] true.
func (f Folder) NoteMain(origin settings.Config) error { return f.noteMain(origin.MainRecord()) }

func (f Folder) noteMain(record string) error {
	if record == "" {
		return nil
	}
	return f.Note(settings.MainFile, strings.TrimSuffix(record, "\n"))
}

// ofChannel returns a channel's, without locking it.
func (f Folder) ofChannel(name string) Folder {
	if name == lineup.Main {
		return Peek(f.Path)
	}
	return Peek(filepath.Join(f.Path, lineup.Folder, name))
}

// allUsed returns the lines of this folder's UsedFile, and of those that can be read of its channels'. They have one key.
func (f Folder) allUsed() ([]string, error) {
	all, err := f.usedLines()
	for _, name := range f.Channels() {
		lines, _ := f.ofChannel(name).usedLines() // that channel reports it, and must not stop this one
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

// drawName returns one that no broadcast has had. Beside other channels it is all that keeps a link secret, and a guess can be
// checked against a relay's digest of it without asking anyone. So it has twice the letters that would make it unique.
func drawName(cfg settings.Config) string {
	if cfg.IsMain() {
		return time.Now().Format("2006-01-02-") + drawLetters() + drawLetters()
	}
	return settings.Stem(cfg.ChannelName()) + drawLetters() + drawLetters()
}

var drawnEnding = regexp.MustCompile(`(^\d{4}-\d\d-\d\d-|\._)([a-z2-7]{8}){1,2}$`)

// IsGuessable reports whether the main channel is open to whoever has another's link, and tries likely names. Every link has the same key.
func IsGuessable(origin settings.Config) bool {
	main, _ := origin.Channel(lineup.Main) // that channel reports these
	name, _ := Peek(main.Data).Broadcast(main)
	return main.TicketIssuer == "" && name != "" && !drawnEnding.MatchString(name)
}

// CheckSole refuses a channel a broadcast that is another's, as in a folder that has been copied, since its numbers would be signed twice.
// A folder that has been moved leaves no other that has the broadcast.
func CheckSole(own settings.Config, b ledger.Config) error {
	origin, channel := own.Origin(), own.ChannelName()
	home := Peek(origin.Data)
	all := slices.Concat(origin.ChannelNames(), home.Channels(), []string{lineup.Main})
	for _, other := range all {
		cfg, _ := origin.Channel(other) // a table that is off may be wrong
		current, _ := home.ofChannel(other).Broadcast(cfg)
		used, _ := home.ofChannel(other).usedLines() // that channel reports either
		isRival := other != channel && (current == b.Name || slices.Contains(used, UsedLine(b)))
		if isRival && !home.outranks(origin, channel, other, settings.Owner(b.Name, all)) {
			return fmt.Errorf("the channel %q has the broadcast %q too, so one folder is a copy; move that away, "+
				"or give this channel its own with --new --channel %s", other, b.Name, channel)
		}
	}
	return nil
}

// outranks reports whether a channel keeps a broadcast that another has too. It is never true both ways.
// The owner is the one that drew the broadcast's name, which may since have been renamed, and given that name again by old secrets.
func (f Folder) outranks(origin settings.Config, channel, other, owner string) bool {
	if ran, otherRan := f.ofChannel(channel).hasRun(), f.ofChannel(other).hasRun(); ran != otherRan {
		return ran
	} else if !ran && !slices.Contains(origin.ChannelNames(), other) {
		return true
	}
	return channel == owner
}

// Guess returns the settings for a command that has not been given the origin's file. Every channel that has a folder may be running.
func Guess(cfg settings.Config) settings.Config { return cfg.Beside(Peek(cfg.Data).Channels()) }

// Pick returns the settings of the channel that a command is for, given the origin's and a name, which may be empty if there is only one.
// With no file and no channel's folder, the origin may be on another machine, and any name is taken.
func Pick(cfg settings.Config, fromFile bool, name string) (settings.Config, error) {
	running, stored := cfg.ChannelNames(), Peek(cfg.Data).Channels()
	if len(stored) > 0 && Peek(cfg.Data).Has(CurrentFile) {
		stored = append(stored, lineup.Main)
	}
	known := slices.Compact(slices.Sorted(slices.Values(slices.Concat(running, stored))))
	switch {
	case name == "" && len(running) == 1:
		return cfg.Channel(running[0])
	case name == "":
		return cfg, fmt.Errorf("this origin has several channels; name one with --channel: %s", strings.Join(running, ", "))
	case !slices.Contains(known, name) && (fromFile || len(stored) > 0):
		return cfg, fmt.Errorf("this origin has no channel %.80q; it has %s", name, strings.Join(known, ", "))
	}
	return cfg.ByName().Channel(name)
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
	if cfg.IsTrack() || slices.ContainsFunc([]string{LinkFile, PullFile, CommandedFile}, Peek(cfg.Data).Has) { // only the link goes between broadcasts
		return os.ReadFile(path)
	}
	home := Peek(cfg.Home())
	var latest time.Time
	for _, name := range append(home.Channels(), lineup.Main) {
		other := home.ofChannel(name).Path
		if info, err := os.Stat(filepath.Join(other, CommandedFile)); err == nil && info.ModTime().After(latest) {
			path, latest = filepath.Join(other, CommandedFile), info.ModTime()
		}
	}
	return os.ReadFile(path)
}
