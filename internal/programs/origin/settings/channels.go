package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/lineup"
)

// CurrentFile, in a channel's data folder, has the name of its last broadcast.
const CurrentFile = "current"

// What only a [[channel]] has.
const (
	nameKey      = "name"      // the channel's
	broadcastKey = "broadcast" // what name is at the top
	offKey       = "off"
)

// wholeOrigin are the settings that a channel cannot have of its own.
var wholeOrigin = strings.Fields(`data key upload_mbps host listen url proxies udp public_ips own_tracker sites providers members member member_listen
	admin acme_directory acme_email tls_cert tls_key log_level log_format channel`)

// ChannelName returns that of the channel whose settings these are.
func (c Config) ChannelName() string { return cmp.Or(c.channel, lineup.Main) }

// IsMain reports whether that is the one in the data folder itself.
func (c Config) IsMain() bool { return c.ChannelName() == lineup.Main }

// HasOthers reports whether the origin has any other.
func (c Config) HasOthers() bool { return c.several }

// Origin returns the settings that a channel's were made from.
func (c Config) Origin() Config { return *cmp.Or(c.origin, &c) }

// Inherits reports whether the channel takes a setting from the top of the file.
func (c Config) Inherits(key string) bool { return c.Origin().table(c.ChannelName())[key] == nil }

// Part returns the upload that the channel is sure of, in bytes a second.
func (c Config) Part() float64 {
	all, _ := c.Origin().Channels() // they have been checked
	var weight float64
	for _, other := range all {
		weight += other.UploadShare
	}
	return c.Upload() * c.UploadShare / max(weight, c.UploadShare)
}

// Home returns the origin's own data folder, which has the key and the tokens. Data is the channel's.
func (c Config) Home() string { return c.Origin().Data }

// AdminPath returns where the channel is, under the admin address.
func (c Config) AdminPath() string {
	if c.IsMain() && !c.several && !c.byName {
		return ""
	}
	return lineup.Path(c.ChannelName())
}

// ByName returns the settings of a command that has named its channel. It says so to the origin, which may have more than are known here.
func (c Config) ByName() Config {
	c.byName = true
	return c
}

// Flag returns what a command needs to name the channel, with a space before it, or "".
func (c Config) Flag() string {
	if c.AdminPath() == "" {
		return ""
	}
	return " --channel " + c.ChannelName()
}

// ChannelNames returns those that are to run.
func (c Config) ChannelNames() (names []string) {
	if c.mainNeedsNoTable() {
		names = append(names, lineup.Main)
	}
	for _, table := range c.Tables {
		if name, _ := table[nameKey].(string); table[offKey] != true {
			names = append(names, name)
		}
	}
	return names
}

// Listed returns those that have a table, whether or not they are off.
func (c Config) Listed() (names []string) {
	for _, table := range c.Tables {
		name, _ := table[nameKey].(string)
		names = append(names, name)
	}
	return names
}

// Beside returns the settings with a table for each of some channels that has none. They stand in for a file that a command was not given.
func (c Config) Beside(names []string) Config {
	c.guessed = true
	for _, name := range names {
		if c.table(name) == nil {
			c.Tables = append(slices.Clip(c.Tables), map[string]any{nameKey: name})
		}
	}
	return c
}

func (c Config) table(name string) map[string]any {
	if i := slices.IndexFunc(c.Tables, func(t map[string]any) bool { return t[nameKey] == name }); i >= 0 {
		return c.Tables[i]
	}
	return nil
}

// Channels returns the settings of each that is to run.
func (c Config) Channels() (all []Config, _ error) {
	for _, name := range c.ChannelNames() {
		own, err := c.Channel(name)
		if err != nil {
			return nil, err
		}
		all = append(all, own)
	}
	return all, nil
}

// Channel returns one channel's settings, as if it were a whole origin. It need not be listed, so that what it has stored can still be read.
func (c Config) Channel(name string) (Config, error) {
	if err := lineup.CheckName(name); err != nil {
		return c, err
	}
	own := c
	own.Tables, own.channel, own.origin = nil, name, &c
	own.several = slices.ContainsFunc(c.ChannelNames(), func(other string) bool { return other != name })
	own.CDNMbps = c.cdnPart()
	if !own.IsMain() {
		own.Data, own.Key, own.Name = filepath.Join(c.Data, lineup.Folder, name), cmp.Or(c.Key, filepath.Join(c.Data, KeyFile)), ""
	}
	table := c.table(name)
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if err := own.override(key, table[key]); err != nil {
			return c, fmt.Errorf("channel %q: %w; %s", name, err, seeSample)
		}
	}
	own.Trackers, own.Relays = own.addresses(own.Trackers), own.addresses(own.Relays)
	return own, nil
}

// KeyFile is where the origin's data folder has the signing key, unless the settings name another.
const KeyFile = "origin.key"

// cdnPart divides the cap among the channels that have none of their own, so that adding one does not raise the bill.
func (c Config) cdnPart() float64 {
	sharing := slices.DeleteFunc(c.ChannelNames(), func(name string) bool { return c.table(name)["cdn_mbps"] != nil })
	return c.CDNMbps / float64(max(len(sharing), 1))
}

// Address returns the channel's at a server.
func (c Config) Address(server string) string { return lineup.Address(server, c.ChannelName()) }

func (c Config) addresses(servers []string) (all []string) {
	for _, server := range servers {
		all = append(all, c.Address(server))
	}
	return all
}

// override takes one line of a channel's table.
func (c *Config) override(key string, value any) error {
	if _, isFlag := value.(bool); key == nameKey || key == offKey && isFlag {
		return nil
	} else if key == offKey {
		return errors.New("off is neither true nor false")
	} else if slices.Contains(wholeOrigin, key) {
		return fmt.Errorf("%s is for the whole origin, so move it above the first [[channel]]", key)
	}
	setting := key
	if key == broadcastKey {
		setting = nameKey
	}
	field, found := c.field(setting)
	if !found {
		return fmt.Errorf("there is no setting %q", key)
	}
	field.SetZero() // or a list would be written over the one that the other channels have
	text, err := toml.Marshal(map[string]any{setting: value})
	if err != nil || c.decode(text) != nil {
		return fmt.Errorf("%.80q is not a valid %s", fmt.Sprint(value), key)
	}
	return nil
}

// checkChannels says what is wrong with the tables, or with any channel that they make.
func (c Config) checkChannels() error {
	if len(c.Tables) == 0 {
		return nil
	}
	if err := c.checkNames(); err != nil {
		return err
	}
	all, err := c.Channels()
	if err != nil {
		return err
	}
	for _, own := range all {
		if err := cmp.Or(own.checkDelay(), own.Validate(), checkOwn(own, all)); err != nil {
			return fmt.Errorf("channel %q: %w", own.channel, err)
		}
	}
	for _, own := range all {
		part, need := own.Part()/mesh.Mbps, ledger.WithLadder(own.Format()).Rate(stream.MaxLayers)/mesh.Mbps
		if part < need {
			return fmt.Errorf("channel %q is sure of only %.3g Mbps, and one copy of its stream takes %v; raise upload_mbps or its upload_share", own.channel, part, need)
		}
	}
	return nil
}

// checkDelay refuses a table whose timing would be passed over.
func (c Config) checkDelay() error {
	if c.LowDelay && c.Inherits("low_delay") && !(c.Inherits("delay_ms") && c.Inherits("segment_ms")) {
		return errors.New("low_delay, at the top, would override its segment_ms and delay_ms; add low_delay = false to its table")
	}
	return nil
}

func (c Config) checkNames() error {
	var seen []string
	for _, table := range c.Tables {
		name, named := table[nameKey].(string)
		if !named {
			return errors.New(`a [[channel]] has no name; give it one, as in name = "second"`)
		} else if err := lineup.CheckName(name); err != nil {
			return err
		} else if slices.Contains(seen, name) {
			return fmt.Errorf("two channels are named %q", name)
		}
		seen = append(seen, name)
	}
	switch running := len(c.ChannelNames()); {
	case running == 0:
		return errors.New("every channel is off; turn one on")
	case running > lineup.Most:
		return fmt.Errorf("the channels are too many; run at most %d", lineup.Most)
	}
	return nil
}

// Stem begins the names of a channel's broadcasts, unless it is the main one.
func Stem(channel string) string { return channel + "._" }

// Owner returns which of some channels a broadcast is of, by its name, or else the main one.
func Owner(broadcast string, channels []string) string {
	for _, name := range channels {
		if strings.HasPrefix(broadcast, Stem(name)) {
			return name
		}
	}
	return lineup.Main
}

// checkOwn keeps two channels from being one broadcast, whose numbers would then be signed twice.
// A broadcast's name says nothing of whose it is, since its channel may have been renamed.
func checkOwn(own Config, all []Config) error {
	for _, other := range all {
		if own.Name != "" && own.Name == other.Name && own.channel != other.channel {
			return fmt.Errorf("the channel %q has the broadcast %q too; copy each one's name from its link", other.channel, own.Name)
		}
	}
	if own.Name != "" && !own.IsMain() && !strings.Contains(own.Name, Stem("")) {
		return fmt.Errorf("%q is not one of its broadcasts; copy the name from its link, or leave it out", own.Name)
	}
	return nil
}
