package folder

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/settings"
)

// secrets is what the members of a group must have in common, apart from their settings.
type secrets struct {
	broadcast          // the main channel's, if it has one
	IngestToken string `toml:"ingest_token"`
	AdminToken  string `toml:"admin_token"`
	Key         string `toml:"key,multiline"`
	MainTable   string `toml:"main_table,multiline,omitempty"` // as in the [settings.MainFile]

	Channels map[string]broadcast `toml:"channels,omitempty"` // the others'
}

// broadcast is one channel's part of that.
type broadcast struct {
	Name     string   `toml:"name,omitempty"`
	Unlisted bool     `toml:"unlisted,omitempty"`       // by the settings or the UnlistedFile
	New      bool     `toml:"new,omitempty"`            // it has yet to begin
	Used     []string `toml:"used,multiline,omitempty"` // as in the UsedFile
}

// all returns every channel's, by its name.
func (s secrets) all() map[string]broadcast {
	all := map[string]broadcast{}
	maps.Copy(all, s.Channels)
	if s.Name != "" {
		all[lineup.Main] = s.broadcast
	}
	return all
}

const (
	secretsHeading = "# For `layermesh group import`. Keep this secret: whoever has it can broadcast as you.\n"
	// longestSecrets has room for the names of over 100,000 broadcasts.
	longestSecrets = 16 << 20
	// ShareSecrets ends an error about a member that lacks them.
	ShareSecrets = "on one machine run `layermesh group new`, and copy its secrets to the others with `layermesh group export` and `layermesh group import`"
)

var errRunning = errors.New("an origin is running")

// change runs a command on the data folder of a channel that is not running.
func change(cfg settings.Config, command func(Folder) error) error {
	if err := cmp.Or(cfg.Validate(), checkOwner(cfg.Home())); err != nil {
		return err
	}
	dir, err := store.OpenDir(cfg.Data)
	if errors.Is(err, store.ErrLocked) {
		return fmt.Errorf("%w on %s; stop it first", errRunning, cfg.Data)
	} else if err != nil {
		return fmt.Errorf("cannot use the data folder: %w", err)
	}
	defer dir.Close()
	f := Folder{dir, cfg.Data}
	if err := f.CheckOwn(); err != nil {
		return err
	}
	return command(f)
}

// NewGroup makes a data folder ready to begin a group's broadcast on one channel, and returns its name. The folder keeps any key that it has, and the tokens that went with that.
func NewGroup(origin settings.Config, channel string) (name string, err error) {
	cfg, err := origin.Channel(channel)
	if err != nil {
		return "", err
	} else if len(cfg.Members) < 2 {
		return "", errors.New("the settings have no members; list them, or start an origin that is alone with `layermesh origin --new`")
	}
	home := Peek(origin.Data)
	if !cfg.IsMain() && home.NeedsKey(origin) {
		if err := change(origin, func(f Folder) error { return f.makeKey(origin) }); err != nil {
			return "", err
		}
	}
	err = change(cfg, func(f Folder) (err error) {
		if name, err = f.prepare(cfg, home); err == nil && cfg.IsMain() {
			return f.NoteMain(origin)
		}
		return err
	})
	return name, err
}

func (f Folder) prepare(cfg settings.Config, home Folder) (name string, err error) {
	b, err := f.Choose(cfg, true)
	if err != nil {
		return "", err
	} else if err := f.Claim(cfg, &b, true); err != nil {
		return "", err
	}
	if used, err := f.Used(b); used || err != nil {
		return "", cmp.Or(err, fmt.Errorf("the broadcast %q has already begun; choose another name", b.Name))
	}
	if err := home.dropTokens(b); err != nil {
		return "", err
	}
	if _, _, err := home.Tokens(); err != nil {
		return "", err
	}
	if err := f.begin(b.Name); err != nil {
		return "", err
	}
	return b.Name, f.makeCurrent(b)
}

// Export writes a data folder's secrets, for the named channels, or for all that it has. It may be called beside a running origin.
func Export(origin settings.Config, w io.Writer, channels ...string) (err error) {
	home, s := Peek(origin.Data), secrets{Channels: map[string]broadcast{}}
	if len(channels) == 0 {
		channels = append(home.Channels(), lineup.Main)
	}
	for _, channel := range channels {
		if err := s.add(origin, channel); err != nil {
			return err
		}
	}
	if len(s.all()) == 0 {
		return fmt.Errorf("%s has no broadcast; run `layermesh group new` first, or name another folder with --data", origin.Data)
	}
	key, err := ReadKey(home.KeyPath(origin))
	if err != nil {
		return err
	}
	s.Key = string(encodeKey(key))
	for file, token := range s.tokens() {
		if *token, err = ingest.ReadToken(filepath.Join(origin.Data, file)); err != nil {
			return err
		}
	}
	io.WriteString(w, secretsHeading) // if this fails, so will the rest
	return toml.NewEncoder(w).Encode(s)
}

func (s *secrets) tokens() map[string]*string {
	return map[string]*string{IngestTokenFile: &s.IngestToken, AdminTokenFile: &s.AdminToken}
}

// add takes in a channel's broadcast, if it has one.
func (s *secrets) add(origin settings.Config, channel string) error {
	cfg, err := origin.Channel(channel)
	if err != nil {
		return err
	}
	f := Peek(cfg.Data)
	name, err := f.Broadcast(cfg)
	if name == "" || err != nil {
		return err
	}
	b := broadcast{Name: name, Unlisted: cfg.Unlisted || f.Has(UnlistedFile), New: f.begins(name)}
	if b.Used, err = f.usedLines(); err != nil {
		return err
	} else if !cfg.IsMain() {
		s.Channels[channel] = b
		return nil
	}
	s.broadcast = b
	s.MainTable, err = origin.ListedMainRecord()
	return err
}

var errSecrets = errors.New("the input is not a broadcast's secrets; give it all that `layermesh group export` prints")

func parseSecrets(data []byte) (s secrets, err error) {
	err = toml.NewDecoder(bytes.NewReader(textfile.Decode(data))).DisallowUnknownFields().Decode(&s)
	if err != nil || len(data) > longestSecrets || len(s.all()) == 0 || decodeKey([]byte(s.Key)) == nil || !ingest.IsToken(s.IngestToken) || !ingest.IsToken(s.AdminToken) {
		return s, errSecrets
	}
	for channel, b := range s.all() {
		if !settings.IsName(b.Name) || lineup.CheckName(channel) != nil {
			return s, errSecrets
		}
	}
	return s, nil
}

// Import gives a data folder the secrets that [Export] wrote, and returns the broadcasts' names. It never replaces a key.
// Beside a running origin, it can only add channels.
func Import(origin settings.Config, r io.Reader) (names []string, err error) {
	data, err := io.ReadAll(io.LimitReader(r, longestSecrets+1))
	if err != nil {
		return nil, err
	}
	s, err := parseSecrets(data)
	if err != nil {
		return nil, err
	}
	channels, err := s.check(origin)
	if err != nil {
		return nil, err
	}
	if !s.isIn(origin) {
		if err := change(origin, func(f Folder) error { return s.save(f, origin) }); err != nil {
			return nil, err
		}
	}
	key := decodeKey([]byte(s.Key))
	for _, cfg := range channels { // their names come last, since a member does not start without one
		b := s.all()[cfg.ChannelName()]
		err := change(cfg, func(f Folder) error {
			if cfg.IsMain() && !f.Has(settings.MainFile) {
				if err := f.noteMain(s.MainTable); err != nil {
					return err
				}
			}
			return b.save(f, cfg, key)
		})
		if current, _ := Peek(cfg.Data).Broadcast(settings.Config{}); err != nil && !(len(channels) > 1 && errors.Is(err, errRunning) && current == b.Name) {
			return nil, err
		}
		names = append(names, b.Name)
	}
	return names, nil
}

// check refuses secrets that do not fit an origin, and returns the settings of their channels.
func (s secrets) check(origin settings.Config) (channels []settings.Config, _ error) {
	for _, channel := range slices.Sorted(maps.Keys(s.all())) {
		cfg, err := origin.Channel(channel)
		if err != nil {
			return nil, err
		}
		f, b := Peek(cfg.Data), s.all()[channel]
		if cfg.Name != "" && !answersTo(b.Name, cfg.Name) {
			return nil, fmt.Errorf("these are the secrets of %q, but the settings name %q; take the name out of the settings", b.Name, cfg.Name)
		}
		current, _ := f.Broadcast(settings.Config{}) // one that is damaged is about to be replaced
		if used, err := f.Used(ledger.Config{Key: decodeKey([]byte(s.Key)), Name: b.Name}); err != nil || used && b.New && current != b.Name {
			return nil, cmp.Or(err, fmt.Errorf("these secrets are for beginning %q, which this machine has broadcast before; run `layermesh group new` with another name", b.Name))
		}
		channels = append(channels, cfg)
	}
	return channels, nil
}

// isIn reports whether an origin has the key and the tokens already.
func (s secrets) isIn(origin settings.Config) bool {
	for file, token := range s.tokens() {
		if own, _ := ingest.ReadToken(filepath.Join(origin.Data, file)); own != *token {
			return false
		}
	}
	own, err := ReadKey(Peek(origin.Data).KeyPath(origin))
	return err == nil && own.Equal(decodeKey([]byte(s.Key)))
}

// save gives them to its folder.
func (s secrets) save(f Folder, origin settings.Config) error {
	key, path := decodeKey([]byte(s.Key)), f.KeyPath(origin)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		dir := filepath.Dir(path)
		if err := cmp.Or(store.MakeDir(dir), store.WriteFile(store.Peek(dir), filepath.Base(path), encodeKey(key))); err != nil {
			return fmt.Errorf("cannot save the signing key: %w", err)
		}
	}
	if own, err := ReadKey(path); err != nil || !own.Equal(key) {
		return cmp.Or(err, fmt.Errorf("%s is another key, and links may depend on it; move it away, and import again", path))
	}
	return cmp.Or(f.Note(IngestTokenFile, s.IngestToken), f.Note(AdminTokenFile, s.AdminToken))
}

// save makes it a channel's.
func (b broadcast) save(f Folder, cfg settings.Config, key ed25519.PrivateKey) error {
	if err := f.use(key, slices.Clone(b.Used)...); err != nil {
		return err
	}
	if b.Unlisted && !cfg.Unlisted {
		if err := f.Note(UnlistedFile, unlistedText); err != nil {
			return err
		}
	}
	return f.makeCurrent(ledger.Config{Key: key, Name: b.Name})
}
