// Package folder is an origin's data folder: its key and tokens, which broadcast it has, and the names that it has used.
package folder

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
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
	"layermesh/internal/programs/origin/settings"
)

// What the data folder holds.
const (
	KeyFile          = settings.KeyFile
	IngestTokenFile  = "ingest.token"
	AdminTokenFile   = "admin.token"
	MetricsTokenFile = "metrics.token" // made from the admin token at each start
	LinkFile         = "link"
	PullFile         = "pull.url"           // the address from which a CDN fetches
	CurrentFile      = settings.CurrentFile // the name of the last broadcast
	UsedFile         = "used"               // every broadcast that the folder has had
	BeginFile        = "begin"              // the name of a group's broadcast that the operator has said is new, until it has begun
	CommandedFile    = "commanded"          // what commands have done to the trackers and relays, for the next broadcast
	PlannedFile      = "planned"            // is there if the last broadcast had a programme, so that the next begins off air
	QueueFile        = "queue"              // how far the door has booked, while it has a crowd
	PullersFile      = "pullers"            // the addresses from which a CDN has fetched
	UnlistedFile     = "unlisted"           // is there if the link was once given only to those who had it, and does what that setting does
	ServersFile      = "servers"            // what commands to the whole origin have done to the trackers and relays
	RegisterFile     = "channels.known"     // each channel, and its broadcast
	SeenFile         = "channels.seen"      // in a group, each channel that has ever had a folder here
	BroadcastsDir    = "broadcasts"         // a folder for each name, with its ledger
)

// BeginAnew ends an error about a broadcast that cannot go on.
const BeginAnew = "begin a new broadcast, which has a new link, with --new and a name never used before (or none)"

// Folder is the origin's data folder, which is also the main channel's, or else another channel's in it.
type Folder struct {
	*store.Dir
	Path string
}

// Peek returns one without locking it, as a command must beside a running origin.
func Peek(path string) Folder { return Folder{store.Peek(path), path} }

// Hold locks one, which it makes if there is none, until it is closed.
func Hold(path string) (Folder, error) {
	dir, err := store.OpenDir(path)
	if err != nil && !errors.Is(err, store.ErrLocked) {
		err = fmt.Errorf("cannot use the data folder: %w; choose another with --data", err)
	}
	return Folder{dir, path}, err
}

// Has reports whether a file is there, or may be.
func (f Folder) Has(name string) bool {
	_, err := os.Stat(filepath.Join(f.Path, name))
	return !errors.Is(err, os.ErrNotExist)
}

// Note saves a line of text. It leaves the disk alone if the line is already
// there, so that an origin can restart, and serve what it has, on a full one.
func (f Folder) Note(name, line string) error {
	if was, _ := f.Read(name); string(was) == line+"\n" {
		return nil
	}
	return store.Replace(f, name, []byte(line+"\n"))
}

// Token returns a secret, which it makes if there is none.
func (f Folder) Token(name string) (string, error) {
	if !f.Has(name) {
		if err := f.Note(name, rand.Text()); err != nil {
			return "", err
		}
	}
	return ingest.ReadToken(filepath.Join(f.Path, name))
}

// Tokens returns the encoders' and the operator's.
func (f Folder) Tokens() (ingestToken, adminToken string, err error) {
	if ingestToken, err = f.Token(IngestTokenFile); err == nil {
		adminToken, err = f.Token(AdminTokenFile)
	}
	return ingestToken, adminToken, err
}

// MetricsToken returns the token that can only read the metrics. It is the same at every member, and changes with the operator's.
func MetricsToken(adminToken string) string {
	mac := hmac.New(sha256.New, []byte(adminToken))
	mac.Write([]byte("layermesh metrics"))
	return hex.EncodeToString(mac.Sum(nil))
}

// dropTokens removes them if a broadcast is the first under a new key, since whoever had the old key had those too.
func (f Folder) dropTokens(b ledger.Config) error {
	lines, err := f.allUsed()
	if len(lines) == 0 || hasKey(lines, b.Key) {
		return err
	}
	for _, name := range []string{IngestTokenFile, AdminTokenFile} {
		if err := f.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// CheckOwn refuses a folder that no origin has used, if it has a file of someone else's that one would replace.
func (f Folder) CheckOwn() error {
	if f.Has(BroadcastsDir) {
		return nil
	}
	_, linkErr := ReadLink(f.Path)
	current, _ := f.Read(CurrentFile)
	for name, own := range map[string]bool{LinkFile: linkErr == nil, CurrentFile: settings.IsName(strings.TrimSpace(string(current)))} {
		if f.Has(name) && !own {
			return fmt.Errorf("%s is not an origin's, and would be lost; move it, or choose another folder with --data", filepath.Join(f.Path, name))
		}
	}
	return nil
}

// ReadLink returns the link that an origin has left in its data folder.
func ReadLink(data string) (streamlink.Link, error) {
	text, err := textfile.Read(filepath.Join(data, LinkFile))
	if err != nil {
		return streamlink.Link{}, err
	}
	return streamlink.Parse(string(text))
}

// ReadAdminToken returns the operator's token from a data folder, or "".
func ReadAdminToken(data string) string {
	token, _ := ingest.ReadToken(filepath.Join(data, AdminTokenFile))
	return token
}

// NeedsKey reports whether the origin is to make one. A channel's folder may be there beforehand, as a disk of its own.
func (f Folder) NeedsKey(cfg settings.Config) bool {
	hasBroadcast := func(channel string) bool { return f.ofChannel(channel).Has(CurrentFile) }
	return cfg.Key == "" && !f.Has(KeyFile) && !f.Has(CurrentFile) && !slices.ContainsFunc(f.Channels(), hasBroadcast)
}

// KeyPath returns where the signing key is.
func (f Folder) KeyPath(cfg settings.Config) string {
	return cmp.Or(cfg.Key, filepath.Join(f.Path, KeyFile))
}

// Broadcast returns the name of the broadcast to resume, or "" if there is none.
func (f Folder) Broadcast(cfg settings.Config) (string, error) {
	path := filepath.Join(f.Path, CurrentFile)
	name, err := textfile.Value(path)
	if cfg.Name != "" && !answersTo(name, cfg.Name) || !f.Has(CurrentFile) {
		return cfg.Name, nil
	} else if errors.Is(err, os.ErrPermission) {
		return "", fmt.Errorf("%w; run this as its owner, or with sudo", err)
	} else if err != nil || !settings.IsName(name) {
		return "", fmt.Errorf("%s is damaged; give the broadcast's name with --name", path)
	}
	return name, nil
}

// Choose decides which broadcast this is, and whether it is certainly new.
func (f Folder) Choose(cfg settings.Config, begin bool) (b ledger.Config, err error) {
	b = ledger.Config{Name: cfg.Name, Format: cfg.Format(), New: begin, Self: cfg.Member, Members: cfg.Members}
	b.Keep = int(time.Duration(cfg.HistoryS) * time.Second / b.Format.Segment)
	if !begin {
		if b.Name, err = f.Broadcast(cfg); err != nil {
			return b, err
		}
	}
	if len(cfg.Members) > 1 && !begin {
		if err := f.CheckShared(cfg); err != nil {
			return b, err
		}
		b.New = f.begins(b.Name)
	}
	if b.Name == "" {
		// With a name that nobody has used, it does not matter what the disk forgot.
		b.Name, b.New = drawName(cfg), true
	}
	if f.NeedsKey(cfg) {
		if err := f.makeKey(cfg); err != nil {
			return b, err
		}
		b.New = true // and likewise with a new key
	}
	if b.Key, err = ReadKey(f.KeyPath(cfg)); err == nil {
		b.OffAir = f.HadProgramme(b.Key)
	}
	return b, err
}

// CheckShared refuses a member that lacks what the group must have in common, since each would make up its own.
func (f Folder) CheckShared(cfg settings.Config) error {
	home := Peek(cfg.Home())
	name, err := f.Broadcast(cfg)
	if err == nil && (name == "" || f.NeedsKey(cfg) || !home.Has(IngestTokenFile) || !home.Has(AdminTokenFile)) {
		err = fmt.Errorf("%s does not have the group's key, tokens and name; %s", f.Path, strings.Replace(ShareSecrets, "group new", "group new"+cfg.Flag(), 1))
	}
	return err
}

func (f Folder) makeKey(cfg settings.Config) error {
	return cmp.Or(store.WriteFile(f, KeyFile, newKey()), MarkUnused(f.KeyPath(cfg)))
}

// Adopt makes a broadcast the folder's own, and one that is never to be begun again.
func (f Folder) Adopt(b ledger.Config) error {
	if err := cmp.Or(f.use(b.Key, UsedLine(b)), f.makeCurrent(b)); err != nil || !f.Has(BeginFile) {
		return err
	}
	_ = f.Remove(BeginFile + BirthSuffix) // a folder of release 0.3 has none
	return f.Remove(BeginFile)
}

// makeCurrent names the broadcast to resume. Any other's link goes first, since a member has the new one only once its group has formed.
func (f Folder) makeCurrent(b ledger.Config) error {
	if link, err := ReadLink(f.Path); err == nil && link.Stream.Tag() != b.Identity().Tag() {
		if err := f.Remove(LinkFile); err != nil {
			return err
		}
	}
	return f.Note(CurrentFile, b.Name)
}

// NotePlanned keeps the PlannedFile true.
func (f Folder) NotePlanned(st ledger.Status) error {
	if st.Programme.Count > 0 && !f.Has(PlannedFile) {
		return f.Note(PlannedFile, "The next broadcast begins off air.")
	} else if st.Programme.Count == 0 && st.Fed != 0 && st.Problem == nil && f.Has(PlannedFile) {
		return f.Remove(PlannedFile)
	}
	return nil
}

// UsedLine names a broadcast in the UsedFile. The tag stands for the key too.
func UsedLine(b ledger.Config) string { return fmt.Sprintf("%016x %s", b.Identity().Tag(), b.Name) }

// usedLines returns those of the UsedFile, which the operator may have edited.
func (f Folder) usedLines() (lines []string, err error) {
	text, err := textfile.Read(filepath.Join(f.Path, UsedFile))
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

// Used reports whether the folder has ever had a broadcast.
func (f Folder) Used(b ledger.Config) (bool, error) {
	lines, err := f.allUsed()
	return slices.Contains(lines, UsedLine(b)), err
}
