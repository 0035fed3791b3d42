package doctor

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
)

const (
	// wantedFiles lets the public port hold all the visitors that it ever would.
	wantedFiles = 16384
	// spareDisk is for logs, and for whatever else grows during a match.
	spareDisk = 500e6
	// longMatch has extra time and penalties.
	longMatch = 3 * time.Hour
	// syncTrials is enough that one stall does not decide.
	syncTrials = 5
	// A segment's saving comes out of its time to spread, and should take under this part of its length.
	syncShare = 0.25
)

// checkClock judges the kernel's word on whether something is keeping the time.
func checkClock(synchronized bool, err error) Finding {
	switch {
	case err != nil:
		return warn("cannot tell whether this machine's clock is kept set: %v", err).so("See that it follows a time server.")
	case !synchronized:
		return warn("nothing is keeping this machine's clock set").so("Install systemd-timesyncd or chrony. In a container or a guest, see that the host has one.")
	}
	return ok("this machine's follows a time server")
}

// checkFiles judges a limit on open files, of which 0 is unknown.
func checkFiles(whose string, limit int) Finding {
	remedy := "Allow %d or more, with LimitNOFILE in its unit, or ulimit -n."
	switch {
	case limit == 0:
		return warn("cannot tell how many files %s may open", whose).so(remedy, wantedFiles)
	case limit < wantedFiles:
		return fail("%s may open only %d files, so a crowd would be kept waiting", whose, limit).so(remedy, wantedFiles)
	}
	return ok("%s may open %d", whose, limit)
}

// nearest returns a folder, or the one in which it would be made.
func nearest(dir string) string {
	dir = filepath.Clean(dir)
	for _, err := os.Stat(dir); errors.Is(err, os.ErrNotExist) && dir != filepath.Dir(dir); _, err = os.Stat(dir) {
		dir = filepath.Dir(dir)
	}
	return dir
}

func formatOf(cfg settings.Config, saved origin.Saved) stream.Format {
	if len(saved.Ladder) > 0 {
		cfg.LayersKbps = saved.Ladder
	}
	return ledger.WithLadder(cfg.Format())
}

// checkArchive sees whether the archive's disk, which may not be the ledger's, has room for a match.
func checkArchive(cfg settings.Config, saved origin.Saved, free func(dir string) (float64, error)) Finding {
	root, spare := library.Place(cfg)
	space, err := free(nearest(root))
	rate, sharers := formatOf(cfg, saved).Rate(stream.MaxLayers), archivesBeside(cfg, root)
	const remedy = "Free %.1f GB more there, or set archive_gb = 0 to keep no video."
	switch lacking := (spare + sharers*rate*longMatch.Seconds() - space) / 1e9; {
	case err != nil:
		return warn("cannot tell how much room the archive has: %v", err).so("Run this with sudo.")
	case space <= spare:
		return fail("%s has only %.1f GB free, so no video would be kept", root, space/1e9).so(remedy, lacking)
	case lacking > 0:
		return warn("%s has room for only %.0f more minutes of video", root, (space-spare)/sharers/rate/60).so(remedy, lacking)
	}
	return judgeArchiveLimit(root, cfg.ArchiveGB, (space-spare)/sharers, rate)
}

// archivesBeside returns how many channels keep their video on the same disk as this one, itself included.
func archivesBeside(cfg settings.Config, root string) float64 {
	sharers := 1.0
	all, _ := cfg.Origin().Channels() // they have been checked
	for _, other := range all {
		if its, _ := library.Place(other); its != "" && its != root && store.SameDisk(nearest(its), nearest(root)) {
			sharers++
		}
	}
	return sharers
}

// judgeArchiveLimit says how much video is kept, on a disk with so many bytes of room.
func judgeArchiveLimit(root string, limitGB, room, rate float64) Finding {
	kept := 1e9 * limitGB / rate
	switch {
	case kept < longMatch.Seconds():
		return warn("archive_gb keeps only the last %.1f hours of video, so the start of a long match would be deleted", kept/3600).
			so("Raise archive_gb to %.0f or more.", math.Ceil(rate*longMatch.Seconds()/1e9))
	case 1e9*limitGB <= room:
		return ok("%s keeps the last %.1f hours of video, by archive_gb", root, kept/3600)
	}
	return ok("%s has room for %.1f more hours of video", root, room/rate/3600)
}

// checkDisk saves what the origin would, in its data folder or where that will be.
func checkDisk(cfg settings.Config, saved origin.Saved, free func(dir string) (float64, error)) Finding {
	dir, format := nearest(cfg.Data), formatOf(cfg, saved)
	history := max(time.Duration(cfg.HistoryS)*time.Second, time.Duration(ledger.LeastKept(format))*format.Segment)
	space, err := free(dir)
	if need := max(0, format.Rate(stream.MaxLayers)*history.Seconds()-sizeOf(saved.Folder)) + spareDisk; err == nil && space < need {
		return fail("%s has %.0f MB free", dir, space/1e6).so("Make that %.0f MB, or lower history_s.", need/1e6)
	}
	took, syncErr := trySaving(dir, format)
	if err = cmp.Or(syncErr, err); err != nil {
		return fail("%v", err).so("Run this with sudo, or set data to a folder that the origin can write.")
	}
	return judgeSaving(dir, space, took, format.Segment)
}

// sizeOf returns the bytes of a folder's files, as far as they can be seen.
func sizeOf(dir string) (size float64) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			size += float64(info.Size())
		}
	}
	return size
}

// checkOwners looks for what root, who runs this, can use and the origin cannot. That is taken to run as its folder's owner.
// What a group may use passes if the user may be in it.
func checkOwners(cfg settings.Config, ownerOf func(path string) (user uint32, known bool), inGroup func(user uint32, path string) bool) (f Finding, found bool) {
	dir, err := filepath.EvalSymlinks(cfg.Data)
	user, known := ownerOf(dir)
	if err != nil || !known {
		return f, false
	}
	if user == 0 {
		above, _ := ownerOf(filepath.Dir(dir))
		return warn("%s belongs to root, so no other user can run the origin", dir).so("If another does, give it to that user with chown -R."), above != 0
	}
	grants := func(path string, mode, right fs.FileMode) bool {
		return mode&right != 0 || mode&(right<<3) != 0 && inGroup(user, path)
	}
	paths := []string{cfg.Key, cfg.TLSCert, cfg.TLSKey, cfg.Sites, cfg.Providers}
	current, _ := os.ReadFile(filepath.Join(dir, "current")) // with none, the origin begins a broadcast in a new folder
	own := "broadcasts/" + strings.TrimSpace(string(current))
	for _, pattern := range []string{"*.key", "*.token", "current", "used", "lock", "acme", "acme/*", "acme/*/*", "archive", "summaries*", "broadcasts", own, own + "/*"} {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // one that is malformed matches nothing
		for _, name := range names {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			continue
		}
		for _, above := range foldersAbove(path) {
			info, err := os.Stat(above)
			if owner, _ := ownerOf(above); err == nil && owner != user && !grants(above, info.Mode(), 0o1) {
				return fail("user %d, who owns %s, may not enter %s to reach %s", user, dir, above, path).so("Let that user in, or keep a copy where it can be read."), true
			}
		}
		if owner, _ := ownerOf(path); owner == user {
			continue
		}
		if mode := info.Mode(); mode.IsDir() && !grants(path, mode, 0o2) || !grants(path, mode, 0o4) {
			whole := path
			if real, _ := filepath.EvalSymlinks(path); strings.HasPrefix(real, dir+string(filepath.Separator)) {
				whole = dir // whoever left one such file may have left more
			}
			return fail("user %d, who owns %s, may not use %s", user, dir, path).so("Run: chown -R %d %s", user, whole), true
		}
	}
	return f, false
}

// judgeOwners only warns of a group beside a running origin, whose service may have given it one that its user is not listed in.
func judgeOwners(cfg settings.Config, running bool, ownerOf func(path string) (user uint32, known bool), inGroup func(user uint32, path string) bool) (f Finding, found bool) {
	if running {
		if f, found = checkOwners(cfg, ownerOf, anyGroup); found {
			return excuseRoot(f, cfg, ownerOf), true
		}
	}
	if f, found = checkOwners(cfg, ownerOf, inGroup); running && found {
		f.Verdict = Warn
	}
	return f, found
}

func anyGroup(uint32, string) bool { return true }

// foldersAbove returns those on the way to a file, and to where it leads if it is a link.
func foldersAbove(path string) (folders []string) {
	real, _ := filepath.EvalSymlinks(path)
	for _, p := range []string{path, real} {
		for ; filepath.Dir(p) != p && p != ""; p = filepath.Dir(p) {
			folders = append(folders, filepath.Dir(p))
		}
	}
	return folders
}

// excuseRoot takes what checkOwners found beside a running origin. The newest ledger shows who runs that.
func excuseRoot(f Finding, cfg settings.Config, ownerOf func(path string) (user uint32, known bool)) Finding {
	var newest string
	var saved time.Time
	names, _ := fs.Glob(os.DirFS(cfg.Data), "broadcasts/*/"+ledger.HeadFile) // which is well formed
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(cfg.Data, name)); err == nil && info.ModTime().After(saved) {
			newest, saved = filepath.Join(cfg.Data, name), info.ModTime()
		}
	}
	if user, known := ownerOf(newest); f.Verdict == Fail && newest != "" && known && user == 0 {
		f.Verdict, f.Text = Warn, "the origin is running as root, but "+f.Text
	}
	return f
}

func judgeSaving(dir string, space float64, took, segment time.Duration) Finding {
	if took = took.Round(time.Millisecond); took.Seconds() > syncShare*segment.Seconds() {
		return fail("%s takes %v to save a segment of %v", dir, took, segment).so("Move the folder to a local disk that nothing else keeps busy, as docs/operators/operating.md says.")
	}
	return ok("%s has %.1f GB free, and saves a segment in %v", dir, space/1e9, took)
}

// trySaving times a broadcast in a folder of its own, which it then removes.
func trySaving(dir string, format stream.Format) (time.Duration, error) {
	dir, err := os.MkdirTemp(dir, "doctor-")
	if err != nil {
		return 0, err
	}
	var took time.Duration
	disk, err := store.OpenDir(dir)
	if err == nil {
		took, err = timeSaving(disk, format)
		err = cmp.Or(err, disk.Close())
	}
	return took, cmp.Or(err, os.RemoveAll(dir))
}

// timeSaving returns the median time that the origin's own code takes over a segment, with all its syncs.
func timeSaving(disk store.FS, format stream.Format) (time.Duration, error) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) // any will do
	// The segments are a backlog, so that none is too early.
	format.Delay = 2 * syncTrials * format.Segment
	k, err := keeper.Start(ledger.Config{Key: key, Name: "doctor", Format: format, New: true, Wall: node.Booted()}, disk, nil)
	if err != nil {
		return 0, err
	}
	defer k.Close()
	var times []time.Duration
	layers, ready := ingest.Synthetic(format, 0), time.Now().Add(-syncTrials*format.Segment)
	for i := range syncTrials {
		began := time.Now()
		_, err := k.Submit(ledger.Handover{Feed: "doctor", Index: strconv.Itoa(i), Age: max(began.Sub(ready), 0), Layers: layers})
		if took := time.Since(began); err != nil && took > format.Segment { // the ledger has given up on the disk
			return took, nil
		} else if err != nil {
			return 0, err
		}
		times, ready = append(times, time.Since(began)), ready.Add(format.Segment)
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}

// checkFFmpeg encodes a picture as the encoder would.
func checkFFmpeg(ctx context.Context, program ffmpeg.Program) Finding {
	codec, err := encode.FindCodec(ctx, encode.Config{
		FFmpeg: program, Segment: time.Second, Ladder: encode.DefaultLadder(), Size: media.Size{Width: 1280, Height: 720}, SoundKbps: 48,
	})
	if err != nil {
		problem, _, _ := strings.Cut(err.Error(), "; ")
		return fail("%s", problem).so("Install ffmpeg 5.1 or later, with libx264. If the encoder is on another machine, add --skip ffmpeg.")
	}
	return ok("it encodes with %s", codec)
}
