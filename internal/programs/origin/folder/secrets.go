package folder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/origin/settings"
)

// secrets is what the members of a group must have in common, apart from their settings.
type secrets struct {
	Name        string   `toml:"name"`
	IngestToken string   `toml:"ingest_token"`
	AdminToken  string   `toml:"admin_token"`
	Unlisted    bool     `toml:"unlisted,omitempty"`       // by the settings or the unlistedFile
	New         bool     `toml:"new,omitempty"`            // the broadcast has yet to begin
	Used        []string `toml:"used,multiline,omitempty"` // as in the usedFile
	Key         string   `toml:"key,multiline"`
}

const (
	secretsHeading = "# For `layermesh group import`. Keep this secret: whoever has it can broadcast as you.\n"
	// longestSecrets has room for the names of over 100,000 broadcasts.
	longestSecrets = 16 << 20
	ShareSecrets   = "on one machine run `layermesh group new`, and copy its secrets to the others with `layermesh group export` and `layermesh group import`"
)

// change runs a command on the data folder of an origin that is not running.
func change(cfg settings.Config, command func(Folder) error) error {
	if err := cmp.Or(cfg.Validate(), checkOwner(cfg.Data)); err != nil {
		return err
	}
	dir, err := store.OpenDir(cfg.Data)
	if errors.Is(err, store.ErrLocked) {
		return fmt.Errorf("an origin is running on %s; stop it first", cfg.Data)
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

// NewGroup makes a data folder ready to begin a group's broadcast, and returns its name. The folder keeps any key that it has, and the tokens that went with that.
func NewGroup(cfg settings.Config) (name string, err error) {
	if len(cfg.Members) < 2 {
		return "", errors.New("the settings have no members; list them, or start an origin that is alone with `layermesh origin --new`")
	}
	err = change(cfg, func(f Folder) error {
		b, err := f.Choose(cfg, true)
		if err != nil {
			return err
		} else if err := f.Claim(cfg, &b, true); err != nil {
			return err
		}
		if used, err := f.Used(b); used || err != nil {
			return cmp.Or(err, fmt.Errorf("the broadcast %q has already begun; choose another name", b.Name))
		}
		if err := f.dropTokens(b); err != nil {
			return err
		}
		if _, _, err := f.Tokens(); err != nil {
			return err
		}
		if err := f.begin(b.Name); err != nil {
			return err
		}
		name = b.Name
		return f.Note(CurrentFile, b.Name)
	})
	return name, err
}

// Export writes a data folder's secrets. It may be called beside a running origin.
func Export(cfg settings.Config, w io.Writer) error {
	f := Peek(cfg.Data)
	name, err := f.Broadcast(cfg)
	if name == "" || err != nil {
		return cmp.Or(err, fmt.Errorf("%s has no broadcast; run `layermesh group new` first, or name another folder with --data", cfg.Data))
	}
	key, err := ReadKey(f.KeyPath(cfg))
	if err != nil {
		return err
	}
	s := secrets{Name: name, Key: string(encodeKey(key)), Unlisted: cfg.Unlisted || f.Has(UnlistedFile), New: f.begins(name)}
	if s.Used, err = f.usedLines(); err != nil {
		return err
	}
	for file, token := range map[string]*string{IngestTokenFile: &s.IngestToken, AdminTokenFile: &s.AdminToken} {
		if *token, err = ingest.ReadToken(filepath.Join(cfg.Data, file)); err != nil {
			return err
		}
	}
	io.WriteString(w, secretsHeading) // if this fails, so will the rest
	return toml.NewEncoder(w).Encode(s)
}

func parseSecrets(data []byte) (s secrets, err error) {
	err = toml.NewDecoder(bytes.NewReader(textfile.Decode(data))).DisallowUnknownFields().Decode(&s)
	if err != nil || len(data) > longestSecrets || !settings.IsName(s.Name) || decodeKey([]byte(s.Key)) == nil || !ingest.IsToken(s.IngestToken) || !ingest.IsToken(s.AdminToken) {
		return s, errors.New("the input is not a broadcast's secrets; give it all that `layermesh group export` prints")
	}
	return s, nil
}

// Import gives a data folder the secrets that [Export] wrote, and returns the broadcast's name. It never replaces a key.
func Import(cfg settings.Config, r io.Reader) (name string, err error) {
	data, err := io.ReadAll(io.LimitReader(r, longestSecrets+1))
	if err != nil {
		return "", err
	}
	s, err := parseSecrets(data)
	if err != nil {
		return "", err
	}
	if cfg.Name != "" && !answersTo(s.Name, cfg.Name) {
		return "", fmt.Errorf("these are the secrets of %q, but the settings name %q; take the name out of the settings", s.Name, cfg.Name)
	}
	return s.Name, change(cfg, func(f Folder) error {
		key := decodeKey([]byte(s.Key))
		current, _ := f.Broadcast(settings.Config{}) // one that is damaged is about to be replaced
		if used, err := f.Used(ledger.Config{Key: key, Name: s.Name}); err != nil || used && s.New && current != s.Name {
			return cmp.Or(err, fmt.Errorf("these secrets are for beginning %q, which this machine has broadcast before; run `layermesh group new` with another name", s.Name))
		}
		dir, file := filepath.Split(f.KeyPath(cfg))
		if _, err := os.Stat(f.KeyPath(cfg)); errors.Is(err, os.ErrNotExist) {
			if err := cmp.Or(store.MakeDir(filepath.Clean(dir)), store.WriteFile(store.Peek(filepath.Clean(dir)), file, encodeKey(key))); err != nil {
				return fmt.Errorf("cannot save the signing key: %w", err)
			}
		}
		if own, err := ReadKey(f.KeyPath(cfg)); err != nil || !own.Equal(key) {
			return cmp.Or(err, fmt.Errorf("%s is another key, and links may depend on it; move it away, and import again", f.KeyPath(cfg)))
		}
		if err := f.use(key, s.Used...); err != nil {
			return err
		}
		if s.Unlisted && !cfg.Unlisted {
			if err := f.Note(UnlistedFile, unlistedText); err != nil {
				return err
			}
		}
		// The name comes last, since an origin does not start as a member without it.
		for _, file := range [][2]string{{IngestTokenFile, s.IngestToken}, {AdminTokenFile, s.AdminToken}, {CurrentFile, s.Name}} {
			if err := f.Note(file[0], file[1]); err != nil {
				return err
			}
		}
		return nil
	})
}
