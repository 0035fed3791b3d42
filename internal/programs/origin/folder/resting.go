package folder

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/settings"
)

// A member may be rebuilt from secrets, or from a backup, that are older than a channel. If that is no longer running, only the other members
// can tell it of the channel. The SeenFile tells such a channel from one whose folder the operator has deleted.

// seen returns the channels that have a folder, or have had one.
func (f Folder) seen() []string {
	text, _ := textfile.Read(filepath.Join(f.Path, SeenFile)) // without it, a deleted channel is only copied once more
	all := append(strings.Fields(string(text)), f.Channels()...)
	slices.Sort(all)
	return slices.Compact(all)
}

// noteSeen brings the SeenFile up to date.
func (f Folder) noteSeen() error {
	if all := f.seen(); len(all) > 0 {
		return f.Note(SeenFile, strings.Join(all, "\n"))
	}
	return nil
}

// Misses reports whether this member is to be told which broadcast a channel has.
func Misses(origin settings.Config, channel string) bool {
	home := Peek(origin.Data)
	if channel == lineup.Main || lineup.CheckName(channel) != nil || home.ofChannel(channel).Has(CurrentFile) {
		return false
	}
	wasDeleted := slices.Contains(home.seen(), channel) && !home.ofChannel(channel).Has(".")
	return !wasDeleted || slices.Contains(origin.Listed(), channel)
}

// Describe returns a channel's part of the secrets, for [Learn] at another member.
func Describe(origin settings.Config, channel string) ([]byte, error) {
	s := secrets{Channels: map[string]broadcast{}}
	if err := s.add(origin, channel); err != nil {
		return nil, err
	}
	return json.Marshal(s.all()[channel])
}

// Learn gives a channel that is not running the broadcast that was described, unless it is here under another name.
func Learn(origin settings.Config, channel string, described []byte) error {
	var b broadcast
	if err := json.Unmarshal(described, &b); err != nil || !settings.IsName(b.Name) {
		return fmt.Errorf("the other member does not say which broadcast %q has", channel)
	}
	home := Peek(origin.Data)
	for _, other := range append(home.Channels(), lineup.Main) {
		if current, _ := home.ofChannel(other).Broadcast(settings.Config{}); current == b.Name {
			return nil
		}
	}
	key, err := ReadKey(home.KeyPath(origin))
	if err != nil {
		return err
	}
	cfg, _ := origin.Channel(channel) // a table that is off may be wrong
	f, err := Hold(cfg.Data)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := b.save(f, cfg, key); err != nil {
		return err
	}
	return home.Register(origin, false)
}
