// Package upgrade turns a broadcast's folder of release 0.1 or 0.2 into a ledger's.
//
// It takes three steps, and after a power cut it goes on from wherever it had got: shut the old programs out,
// write the ledger, and convert the video. So no release can sign from the folder without knowing of all that another has.
// Each old segment is removed as soon as it is converted, so the disk needs room for only one more.
package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

// Releases 0.1 and 0.2 refuse a folder that has any label but their own, and quote it.
const (
	barrierFile = labelPrefix + "ledger"
	barrierText = "a ledger, for release 0.3 or later"
)

// Folder is a broadcast's.
type Folder interface {
	store.FS
	// Changed returns when a file's inode last did, by which release 0.1 told a copy.
	Changed(name string) string
	// Touch changes it, for good.
	Touch(name string) error
}

// Run makes a folder ready for [ledger.Open], and reports whether it has converted it. It is also for one
// that is blank, or a ledger's already. If the settings are not those of the folder's broadcast, it changes nothing.
// Damage lists the segments that had to be left out. Their numbers stay used.
func Run(f Folder, cfg ledger.Config) (converted bool, damage, err error) {
	names, err := f.List()
	if err != nil {
		return false, nil, err
	}
	var past *ledger.Past
	if !slices.Contains(names, ledger.HeadFile) {
		if past, damage, err = read(f, cfg, names); err != nil {
			return false, nil, err
		}
	}
	for _, name := range names {
		if past != nil && ledger.IsVideo(name) {
			_ = f.Remove(name) // release 0.3 filled the disk with these, and gave up
		}
	}
	if !slices.Contains(names, barrierFile) {
		err = store.WriteFile(f, barrierFile, []byte(barrierText))
	}
	// What a process that was killed has left may not be on the disk yet. Each step must be, before the next.
	if err = cmp.Or(err, f.Sync()); err == nil && past != nil {
		err = ledger.Adopt(f, cfg, *past)
	}
	if err == nil { // a backup of release 0.1 that is put back around the same lockFile would pass for the original
		err = f.Touch(lockFile)
	}
	if err == nil {
		err = convertVideo(f, cfg, slices.DeleteFunc(names, func(name string) bool { return !isOld(name) }))
	}
	if err != nil {
		return false, nil, err
	}
	return past != nil, damage, nil
}

// convertVideo rewrites each segment among the old files, and removes them all. The label, by which segments are checked, goes last.
func convertVideo(f Folder, cfg ledger.Config, names []string) error {
	l, _, foreign := readLabel(f, cfg, names)
	var rest []string
	for _, name := range names {
		s, ok := parseSegment(strings.TrimSuffix(name, draftSuffix))
		if !ok || foreign != nil {
			rest = append(rest, name)
			continue
		}
		data, err := f.Read(name)
		if layers := s.layers(l, data); layers != nil {
			err = ledger.AdoptVideo(f, ledger.PastSegment{Mark: s.Mark, ID: s.id, Layers: layers})
		}
		if err != nil {
			return err
		} else if err := f.Remove(name); err != nil {
			return err
		}
	}
	for _, name := range rest {
		_ = f.Remove(name) // nothing reads it, and the next start tries again
	}
	return nil
}

// IsDue reports whether a folder with these files has yet to be converted.
func IsDue(names []string) bool {
	return slices.ContainsFunc(names, isOld) && !slices.Contains(names, ledger.HeadFile)
}

// Peek is [ledger.Peek] for a folder of any release. It also says why [Run] would refuse the settings.
func Peek(f Folder, cfg ledger.Config) (stream.Format, stream.Mark, error) {
	names, err := f.List()
	if err != nil {
		return cfg.Format, stream.Mark{}, err
	} else if slices.Contains(names, ledger.HeadFile) {
		format, last, err := ledger.Peek(f, cfg)
		if err == nil && last.Seq > 0 {
			err = SameSettings(format, cfg.Format)
		}
		return format, last, err
	}
	past, _, err := read(f, cfg, names)
	if past == nil || past.Furthest.Seq == 0 {
		return cfg.Format, stream.Mark{}, err
	}
	return past.Format, past.Furthest, err
}

func isOld(name string) bool {
	_, isSegment := parseSegment(strings.TrimSuffix(name, draftSuffix))
	return isSegment || strings.HasPrefix(name, labelPrefix) && name != barrierFile || strings.HasPrefix(name, ladderPrefix) ||
		slices.Contains([]string{recordFile, stampFile, clockFile, watchedFile}, name)
}

// SameSettings names each setting that is not the broadcast's. Settings with no ladder take the broadcast's.
func SameSettings(was, want stream.Format) error {
	var wrong []string
	if want.Segment != was.Segment {
		wrong = append(wrong, fmt.Sprintf("segment_ms is %d, and must be %d", want.Segment.Milliseconds(), was.Segment.Milliseconds()))
	}
	if want.Delay != was.Delay {
		wrong = append(wrong, fmt.Sprintf("delay_ms is %d, and must be %d", want.Delay.Milliseconds(), was.Delay.Milliseconds()))
	}
	if len(want.Ladder) > 0 && !slices.Equal(want.Ladder, was.Ladder) {
		wrong = append(wrong, fmt.Sprintf("layers_kbps is %v, and must be %v or empty", want.Ladder, was.Ladder))
	}
	if len(wrong) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ledger.ErrFormat, strings.Join(wrong, "; "))
}

// read returns the broadcast in a folder of an earlier release, or nil if there is none.
func read(f Folder, cfg ledger.Config, names []string) (past *ledger.Past, damage, err error) {
	if !slices.ContainsFunc(names, isOld) {
		return nil, nil, nil
	}
	l, used02, err := readLabel(f, cfg, names)
	if err != nil {
		return nil, nil, err
	}
	text := map[string][]byte{}
	for _, name := range []string{recordFile, stampFile, clockFile} {
		if text[name], err = f.Read(name); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, nil, err
		}
	}
	r := parseRecord(text[recordFile])
	past = &ledger.Past{Format: l.format, Furthest: r.Mark, Whole: r.born != "" && r.born == f.Birth(recordFile)}
	if !used02 && !slices.Contains(names, recordFile) {
		past.Whole = slices.Contains(names, stampFile) && string(text[stampFile]) == f.Changed(lockFile)
	}
	var boot string
	var offset time.Duration
	if _, err := fmt.Sscanf(string(text[clockFile]), "%q %d", &boot, &offset); err == nil {
		past.Boot, past.Offset, past.Format.Clock = boot, offset, uint32(offset)^uint32(offset>>32)
	}
	past.Format.Began = r.began

	var previous uint32
	for _, name := range names { // which are in order of number
		if ladder, ok := strings.CutPrefix(name, ladderPrefix); ok && len(l.format.Ladder) == 0 {
			past.Format.Ladder = rates(strings.Split(ladder, "-"))
		}
		// A draft counts only if the record tells of it: a power cut has then kept only one of a save's two new names.
		whole, isDraft := strings.CutSuffix(name, draftSuffix)
		s, ok := parseSegment(whole)
		if !ok || isDraft && (s.Mark != r.Mark || s.Seq == previous) {
			continue
		} else if s.Seq == previous {
			return nil, nil, fmt.Errorf("the folder has two segments numbered %d, so it is a mix of two disks", s.Seq)
		}
		if previous = s.Seq; s.Seq > past.Furthest.Seq {
			past.Furthest = s.Mark
		}
		data, err := f.Read(name)
		if err != nil {
			return nil, nil, err
		} else if layers := s.layers(l, data); layers != nil {
			past.Segments = append(past.Segments, ledger.PastSegment{Mark: s.Mark, ID: s.id, Layers: layers})
		} else {
			damage = errors.Join(damage, fmt.Errorf("segment %d is damaged", s.Seq))
		}
	}
	if past.Furthest.Seq == 0 { // its settings are still free, as a ledger's are
		return &ledger.Past{Whole: past.Whole}, nil, nil
	}
	past.Format = ledger.WithLadder(past.Format)
	return past, damage, SameSettings(past.Format, cfg.Format)
}

// readLabel returns the folder's, and whether release 0.2 has used the folder. One that has been lost or damaged is taken to have been that of the settings.
func readLabel(f Folder, cfg ledger.Config, names []string) (l label, used02 bool, err error) {
	key, format := fmt.Sprintf("%x", cfg.Identity().Key[:8]), cfg.Format
	l, _ = parseLabel(fmt.Sprintf("%s by key %s, %v segments of %v kbit/s, %v delay", cfg.Name, key, format.Segment, format.Ladder, format.Delay))
	for _, name := range names {
		if !strings.HasPrefix(name, labelPrefix) || name == barrierFile {
			continue
		}
		text, err := f.Read(name)
		if err != nil {
			return l, false, err
		}
		found, ok := parseLabel(string(text))
		if !ok || name != labelPrefix+digest(text) {
			if name != labelPrefix+digest([]byte(l.text)) && name != labelPrefix+digest([]byte(l.text+since02)) {
				return l, false, fmt.Errorf("the file %q is damaged, and is not that of these settings", name)
			}
		} else if l = found; l.name != cfg.Name || l.key != key {
			return l, false, errors.New("the folder holds a broadcast of another key or name")
		}
		used02 = used02 || name == labelPrefix+digest([]byte(l.text+since02))
	}
	return l, used02, nil
}
