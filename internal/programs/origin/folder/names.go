package folder

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/origin/settings"
)

// A name must be begun only once with a key. A folder can tell that one is unused only if it has had every broadcast of that key, and is no copy.
// Any other folder adds random letters to the name. See journal/bugs/new-9.md.

const (
	// BirthSuffix names the file by which a copy of another gives itself away.
	BirthSuffix = ".birth"
	// unusedSuffix does so for a key, until a folder has taken that up.
	unusedSuffix = ".unused"

	drawnLen = 8
	// longestStem leaves a name room for those, and the mark before them.
	longestStem = 54
)

func drawLetters() string { return strings.ToLower(rand.Text()[:drawnLen]) }

func stem(name string) string { return fmt.Sprintf("%.*s._", longestStem, name) }

// answersTo reports whether a broadcast's name is the one that the operator gave, or was drawn from it.
func answersTo(name, given string) bool {
	letters, drawn := strings.CutPrefix(name, stem(given))
	return name == given || drawn && len(letters) == drawnLen
}

// CreateSigningKey is [CreateKey] for one that is to sign video.
func CreateSigningKey(path string) (ed25519.PrivateKey, error) {
	key, err := CreateKey(path)
	if err != nil {
		return nil, err
	}
	return key, MarkUnused(path)
}

// MarkUnused says that a key has just been made.
func MarkUnused(keyPath string) error {
	dir, file := store.Peek(filepath.Dir(keyPath)), filepath.Base(keyPath)
	return store.WriteFile(dir, file+unusedSuffix, []byte(dir.Birth(file)))
}

// takeKey makes this the folder that has had all of a key's broadcasts, if no other has taken it up.
func (f Folder) takeKey(keyPath string, key ed25519.PrivateKey) error {
	dir, file := store.Peek(filepath.Dir(keyPath)), filepath.Base(keyPath)
	if birth, err := dir.Read(file + unusedSuffix); err == nil && string(birth) == dir.Birth(file) && dir.Remove(file+unusedSuffix) == nil {
		lines, err := f.usedLines()
		if err = cmp.Or(err, dir.Sync()); err != nil {
			return err
		}
		return f.saveUsed(lines, key)
	}
	return nil
}

// Claim gives a broadcast that is to be begun a name that cannot have been used, unless the folder knows whether its own has.
func (f Folder) Claim(cfg settings.Config, b *ledger.Config, begin bool) error {
	if cfg.IsMain() { // any other channel's names all have letters drawn
		if err := f.takeKey(f.KeyPath(cfg), b.Key); err != nil {
			return err
		}
	}
	if !begin || cfg.Name == "" {
		return nil
	}
	used, err := f.Used(*b)
	if current, _ := f.Broadcast(settings.Config{}); answersTo(current, b.Name) { // one that is damaged is about to be replaced
		b.Name = current
	} else if !used && !f.knowsAllOf(b.Key) {
		b.Name = stem(b.Name) + drawLetters()
	}
	return err
}

// isOriginal reports whether a file is the one that was written here. Release 0.3 noted no births, so its files are judged by their times.
func (f Folder) isOriginal(name, birth string) bool {
	noted, _ := f.Read(name + BirthSuffix)
	return string(noted) == birth+"\n" || !f.Has(name+BirthSuffix) && !f.Backdated(name)
}

func (f Folder) usedBirth(key ed25519.PrivateKey) string {
	return fmt.Sprintf("%s %x", f.Birth(UsedFile), key.Public())
}

// knowsAllOf reports whether the UsedFile has every broadcast of a key.
func (f Folder) knowsAllOf(key ed25519.PrivateKey) bool {
	lines, _ := f.usedLines() // one that cannot be read has none
	return f.isOriginal(UsedFile, f.usedBirth(key)) && (f.Has(UsedFile+BirthSuffix) || hasKey(lines, key))
}

// hasKey reports whether any of the UsedFile's lines is of a key.
func hasKey(lines []string, key ed25519.PrivateKey) bool {
	return slices.ContainsFunc(lines, func(line string) bool {
		_, name, _ := strings.Cut(line, " ")
		return line == UsedLine(ledger.Config{Key: key, Name: name})
	})
}

// use adds lines to the UsedFile, unless it has them. The key is the folder's present one.
func (f Folder) use(key ed25519.PrivateKey, more ...string) error {
	lines, err := f.usedLines()
	more = slices.DeleteFunc(more, func(line string) bool { return slices.Contains(lines, line) })
	if len(more) == 0 || err != nil {
		return err
	} else if !f.knowsAllOf(key) {
		key = nil
	}
	return f.saveUsed(append(lines, more...), key)
}

// saveUsed replaces the UsedFile. It then has every broadcast of the key, unless that is nil.
func (f Folder) saveUsed(lines []string, key ed25519.PrivateKey) error {
	if err := f.Note(UsedFile+BirthSuffix, "incomplete"); err != nil {
		return err
	} else if err := f.Note(UsedFile, strings.Join(lines, "\n")); err != nil || key == nil {
		return err
	}
	return f.Note(UsedFile+BirthSuffix, f.usedBirth(key))
}

// HadProgramme reports whether the folder's last broadcast did. Release 0.3 kept no PlannedFile.
func (f Folder) HadProgramme(key ed25519.PrivateKey) bool {
	lines, _ := f.usedLines() // one that cannot be read has none
	if len(lines) == 0 || f.Has(UsedFile+BirthSuffix) {
		return f.Has(PlannedFile)
	}
	_, name, _ := strings.Cut(lines[len(lines)-1], " ")
	last, _ := ledger.PeekHistory(store.Peek(filepath.Join(f.Path, BroadcastsDir, name)), ledger.Config{Key: key, Name: name}.Identity(), nil) // likewise
	return last.Programme.Count > 0 || f.Has(PlannedFile)
}

// begin saves the operator's word that a group's broadcast is new.
func (f Folder) begin(name string) error {
	if err := f.Note(BeginFile, name); err != nil {
		return err
	}
	return f.Note(BeginFile+BirthSuffix, f.Birth(BeginFile))
}

// begins reports whether that word was given here. One that comes from a backup may be from before the broadcast.
func (f Folder) begins(name string) bool {
	given, _ := textfile.Value(filepath.Join(f.Path, BeginFile))
	return given == name && f.isOriginal(BeginFile, f.Birth(BeginFile))
}
