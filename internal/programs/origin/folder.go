package origin

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/textfile"
)

// What the data folder holds.
const (
	keyFile         = "origin.key"
	ingestTokenFile = "ingest.token"
	adminTokenFile  = "admin.token"
	linkFile        = "link"
	currentFile     = "current"    // the name of the last broadcast
	usedFile        = "used"       // every broadcast that the folder has had
	beginFile       = "begin"      // the name of a group's broadcast that the operator has said is new, until it has begun
	commandedFile   = "commanded"  // what commands have done to the trackers and relays, for the next broadcast
	plannedFile     = "planned"    // is there if the last broadcast had a programme, so that the next begins off air
	unlistedFile    = "unlisted"   // is there if the link was once given only to those who had it, and does what that setting does
	broadcastsDir   = "broadcasts" // a folder for each name, with its ledger
)

const beginAnew = "begin a new broadcast, which has a new link, with --new and a name never used before (or none)"

// folder is the origin's data folder.
type folder struct {
	*store.Dir
	path string
}

func (f folder) has(name string) bool {
	_, err := os.Stat(filepath.Join(f.path, name))
	return !errors.Is(err, os.ErrNotExist)
}

// note saves a line of text. It leaves the disk alone if the line is already
// there, so that an origin can restart, and serve what it has, on a full one.
func (f folder) note(name, line string) error {
	if was, _ := f.Read(name); string(was) == line+"\n" {
		return nil
	}
	return store.WriteFile(f, name, []byte(line+"\n"))
}

// token returns a secret, which it makes if there is none.
func (f folder) token(name string) (string, error) {
	if !f.has(name) {
		if err := f.note(name, rand.Text()); err != nil {
			return "", err
		}
	}
	return ingest.ReadToken(filepath.Join(f.path, name))
}

// tokens returns the encoders' and the operator's.
func (f folder) tokens() (ingestToken, adminToken string, err error) {
	if ingestToken, err = f.token(ingestTokenFile); err == nil {
		adminToken, err = f.token(adminTokenFile)
	}
	return ingestToken, adminToken, err
}

// dropTokens removes them if a broadcast is the first under a new key, since whoever had the old key had those too.
func (f folder) dropTokens(b ledger.Config) error {
	lines, err := f.usedLines()
	if len(lines) == 0 || hasKey(lines, b.Key) {
		return err
	}
	for _, name := range []string{ingestTokenFile, adminTokenFile} {
		if err := f.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// checkOwn refuses a folder that no origin has used, if it has a file of someone else's that one would replace.
func (f folder) checkOwn() error {
	if f.has(broadcastsDir) {
		return nil
	}
	_, linkErr := ReadLink(f.path)
	current, _ := f.Read(currentFile)
	for name, own := range map[string]bool{linkFile: linkErr == nil, currentFile: namePattern.MatchString(strings.TrimSpace(string(current)))} {
		if f.has(name) && !own {
			return fmt.Errorf("%s is not an origin's, and would be lost; move it, or choose another folder with --data", filepath.Join(f.path, name))
		}
	}
	return nil
}

// ReadLink returns the link that an origin has left in its data folder.
func ReadLink(data string) (streamlink.Link, error) {
	text, err := textfile.Read(filepath.Join(data, linkFile))
	if err != nil {
		return streamlink.Link{}, err
	}
	return streamlink.Parse(string(text))
}

// ReadAdminToken returns the operator's token from a data folder, or "".
func ReadAdminToken(data string) string {
	token, _ := ingest.ReadToken(filepath.Join(data, adminTokenFile))
	return token
}

// needsKey reports whether the origin is to make one.
func (f folder) needsKey(cfg Config) bool {
	return cfg.Key == "" && !f.has(keyFile) && !f.has(currentFile)
}

func (f folder) keyPath(cfg Config) string { return cmp.Or(cfg.Key, filepath.Join(f.path, keyFile)) }

// name returns that of the broadcast to resume, or "" if there is none.
func (f folder) name(cfg Config) (string, error) {
	path := filepath.Join(f.path, currentFile)
	name, err := textfile.Value(path)
	if cfg.Name != "" && !answersTo(name, cfg.Name) || !f.has(currentFile) {
		return cfg.Name, nil
	} else if errors.Is(err, os.ErrPermission) {
		return "", fmt.Errorf("%w; run this as its owner, or with sudo", err)
	} else if err != nil || !namePattern.MatchString(name) {
		return "", fmt.Errorf("%s is damaged; give the broadcast's name with --name", path)
	}
	return name, nil
}

// choose decides which broadcast this is, and whether it is certainly new.
func (f folder) choose(cfg Config, begin bool) (b ledger.Config, err error) {
	b = ledger.Config{Name: cfg.Name, Format: cfg.Format(), New: begin, Self: cfg.Member, Members: cfg.Members}
	b.Keep = int(time.Duration(cfg.HistoryS) * time.Second / b.Format.Segment)
	if !begin {
		if b.Name, err = f.name(cfg); err != nil {
			return b, err
		}
	}
	if len(cfg.Members) > 1 && !begin {
		if b.Name == "" || f.needsKey(cfg) || !f.has(ingestTokenFile) || !f.has(adminTokenFile) { // each member would make up its own
			return b, fmt.Errorf("%s does not have the group's key, tokens and name; %s", f.path, shareSecrets)
		}
		b.New = f.begins(b.Name)
	}
	if b.Name == "" {
		// With a name that nobody has used, it does not matter what the disk forgot.
		b.Name, b.New = time.Now().Format("2006-01-02-")+drawLetters(), true
	}
	if f.needsKey(cfg) {
		if err := cmp.Or(store.WriteFile(f, keyFile, newKey()), markUnused(f.keyPath(cfg))); err != nil {
			return b, err
		}
		b.New = true // and likewise with a new key
	}
	if b.Key, err = ReadKey(f.keyPath(cfg)); err == nil {
		b.OffAir = f.hadProgramme(b.Key)
	}
	return b, err
}

// adopt makes a broadcast the folder's own, and one that is never to be begun again.
func (f folder) adopt(b ledger.Config) error {
	if err := cmp.Or(f.use(b.Key, usedLine(b)), f.note(currentFile, b.Name)); err != nil || !f.has(beginFile) {
		return err
	}
	_ = f.Remove(beginFile + birthSuffix) // a folder of release 0.3 has none
	return f.Remove(beginFile)
}

// notePlanned keeps the plannedFile true.
func (f folder) notePlanned(st ledger.Status) error {
	if st.Programme.Count > 0 && !f.has(plannedFile) {
		return f.note(plannedFile, "The next broadcast begins off air.")
	} else if st.Programme.Count == 0 && st.Fed != 0 && st.Problem == nil && f.has(plannedFile) {
		return f.Remove(plannedFile)
	}
	return nil
}

// usedLine names a broadcast in the usedFile. The tag stands for the key too.
func usedLine(b ledger.Config) string { return fmt.Sprintf("%016x %s", b.Identity().Tag(), b.Name) }

// usedLines returns those of the usedFile, which the operator may have edited.
func (f folder) usedLines() (lines []string, err error) {
	text, err := textfile.Read(filepath.Join(f.path, usedFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 0 {
			lines = append(lines, strings.Join(words, " "))
		}
	}
	return lines, err
}

// used reports whether the folder has ever had a broadcast.
func (f folder) used(b ledger.Config) (bool, error) {
	lines, err := f.usedLines()
	return slices.Contains(lines, usedLine(b)), err
}
