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

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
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
	broadcastsDir   = "broadcasts" // a folder of segments for each name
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

// choose decides which broadcast this is, and whether it is certainly new.
func (f folder) choose(cfg Config, begin bool) (publish.Config, error) {
	b := publish.Config{Name: cfg.Name, Format: cfg.Format(), New: begin, Trackers: len(cfg.Trackers) > 0, Clock: node.ClockName}
	b.Keep = int(time.Duration(cfg.HistoryS) * time.Second / b.Format.Segment)

	if b.Name == "" && !begin && f.has(currentFile) {
		text, err := f.Read(currentFile)
		if b.Name = strings.TrimSpace(string(text)); err != nil || !namePattern.MatchString(b.Name) {
			return b, fmt.Errorf("%s is damaged; give the broadcast's name with --name", filepath.Join(f.path, currentFile))
		}
	}
	if b.Name == "" {
		// With a name that nobody has used, it does not matter what the disk forgot.
		b.Name, b.New = time.Now().Format("2006-01-02-")+strings.ToLower(rand.Text()[:8]), true
	}
	if f.needsKey(cfg) {
		if err := store.WriteFile(f, keyFile, newKey()); err != nil {
			return b, err
		}
		b.New = true // and likewise with a new key
	}
	var err error
	b.Key, err = ReadKey(cmp.Or(cfg.Key, filepath.Join(f.path, keyFile)))
	return b, err
}

// openBroadcast takes the data folder and opens the broadcast in it.
func (s *Server) openBroadcast(begin bool) error {
	path := s.cfg.Data
	dir, err := s.hold(path)
	if err != nil {
		return err
	}
	s.folder = folder{dir, path}
	if err := s.folder.checkOwn(); err != nil {
		return err
	}
	if s.broadcast, err = s.folder.choose(s.cfg, begin); err != nil {
		return err
	}
	path = filepath.Join(path, broadcastsDir, s.broadcast.Name)
	if dir, err = s.hold(path); err != nil {
		return err
	}
	// Left in a service's command line, --new would one day bless a lost disk.
	used, err := s.folder.used(s.broadcast)
	if err != nil {
		return err
	}
	s.broadcast.New = s.broadcast.New && !used
	p, err := publish.Open(node.Now(), s.broadcast, dir)
	var step time.Duration
	if err == nil {
		if step = clockStep(dir, p.Last()); rebooted(dir) {
			step = s.trackersStep(p)
		}
		p, err = publish.Open(node.Now()+step, s.broadcast, dir)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; put that right, or %s", path, err, beginAnew)
	}
	if begin && (p.Last().Seq > 0 || p.Lost()) {
		return fmt.Errorf("the broadcast %q has already begun; resume it without --new, or choose another name%s", s.broadcast.Name, s.ifNeverFed(p.Lost()))
	}
	if err := s.cfg.carries(p.Format()); err != nil {
		return err
	}
	s.announcer = newAnnouncer(p, s.log)
	s.keepClock(dir, step+p.Slow(node.Now()+step))
	return nil
}

// ifNeverFed ends an error with how to keep a link whose folder was moved before its first segment. That looks just like a backup from
// before the match, so it takes the operator's word, and in a form that cannot be left in a command line.
func (s *Server) ifNeverFed(lost bool) string {
	if used, _ := s.folder.used(s.broadcast); !used || !lost {
		return ""
	}
	return fmt.Sprintf("; only if it has never been fed, here or anywhere, delete its line from %s, and start once with --new --name %s",
		filepath.Join(s.cfg.Data, usedFile), s.broadcast.Name)
}

// adopt makes the broadcast the folder's own, once nothing else can stop the origin from starting.
func (s *Server) adopt() error {
	remember := func() error {
		return cmp.Or(s.folder.use(s.broadcast), s.folder.note(currentFile, s.broadcast.Name))
	}
	if s.announcer.lost {
		s.announcer.recovered = remember // until then, the name may be a slip of the finger
	} else if err := remember(); err != nil {
		return err
	}
	return s.folder.note(linkFile, s.link.String())
}

// usedLine names a broadcast in the usedFile. The tag stands for the key too.
func usedLine(b publish.Config) string { return fmt.Sprintf("%016x %s", b.Identity().Tag(), b.Name) }

// used reports whether the folder has ever had a broadcast.
func (f folder) used(b publish.Config) (bool, error) {
	text, err := f.Read(usedFile)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return slices.Contains(strings.Split(string(text), "\n"), usedLine(b)), err
}

// use notes that it has.
func (f folder) use(b publish.Config) error {
	if used, err := f.used(b); used || err != nil {
		return err
	}
	text, _ := f.Read(usedFile) // it has just been read, unless there is none
	return f.note(usedFile, string(text)+usedLine(b))
}

// hold locks a folder until the server closes.
func (s *Server) hold(path string) (*store.Dir, error) {
	dir, err := store.OpenDir(path)
	if errors.Is(err, store.ErrLocked) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("cannot use the data folder: %w; choose another with --data", err)
	}
	s.onClose(func() { dir.Close() })
	return dir, nil
}
