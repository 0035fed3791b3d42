//go:build linux

package main

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// These are on mounts that only the audit and its processes can see.
const (
	disk    = "/run/disk"
	dataDir = disk + "/data"
	backup  = "/run/backup"
	keyFile = "/run/origin.key"
	device  = "/run/disk.img"
	image   = "/run/old.img"
)

// makeDisk mounts the origin's disk: in memory, or on a block device if the plan needs images of it.
func (w *world) makeDisk() {
	if shell("mkdir %s", disk); w.plan.blockDevice {
		shell("%s; mount -o loop %s %s", w.plan.format(device), device, disk)
	} else {
		shell("mount -t tmpfs -o size=%dm none %s", 64*sum(w.plan.layers())/sum(evenLadder), disk)
	}
	w.prepareDisk()
}

// snapshot makes an image of the block device under a running origin, as a replica of it would be.
func (w *world) snapshot() {
	shell("fsfreeze -f %[1]s; cp %[2]s %[3]s; fsfreeze -u %[1]s", disk, device, image)
}

func (w *world) rollBack() {
	load(image, device, disk)
	w.lose("a snapshot")
}

// cutPower leaves a dead origin only what had reached its block device.
func (w *world) cutPower() {
	shell("cp %[1]s %[1]s.synced", device)
	load(device+".synced", device, disk)
	w.survey()
}

func load(image, device, disk string) {
	shell("umount --lazy %[1]s; rm %[2]s; cp %[3]s %[2]s; mount -o loop %[2]s %[1]s", disk, device, image)
}

// restoreInPlace puts back only the segments, and leaves the rest of the folder as it is.
func (w *world) restoreInPlace() {
	shell("rm -rf %[1]s/broadcasts; cp -a %[2]s/broadcasts %[1]s", dataDir, backup)
	w.lose("old segments")
}

// touchDisk changes what the files say of themselves, and nothing that is in them.
func (w *world) touchDisk() { shell("chown -R 0 %[1]s; chmod -R go-w %[1]s", dataDir) }

// prepareDisk leaves a data folder with only the encoder's token in it, as
// docs/operating.md says to after a lost disk.
func (w *world) prepareDisk() {
	shell("rm -rf %[1]s; mkdir %[1]s; echo %[2]s >%[1]s/ingest.token; sync -f %[1]s", dataDir, token)
}

// backUp copies the folder of a running origin. A file may vanish meanwhile.
func (w *world) backUp() { shell("rm -rf %[2]s; cp -a %[1]s %[2]s || test -d %[2]s", dataDir, backup) }

func (w *world) emptyDisk() {
	w.prepareDisk()
	w.lose("nothing")
}

func (w *world) restoreCopy() {
	shell("rm -rf %[1]s; cp -a %[2]s %[1]s", dataDir, backup)
	w.lose("an old copy")
}

// restoreImage removes what was written since the backup, and leaves the other
// files their inodes, as rolling back a whole disk would.
func (w *world) restoreImage() {
	shell(`cd %s; find . -type f | while read -r f; do test -e %s/"$f" || rm "$f"; done`, dataDir, backup)
	w.lose("an old image")
}

func (w *world) lose(replacement string) {
	w.encoder.forgetHistory()
	w.note(event{Kind: diskLost, Node: origin, Text: replacement})
}

func (w *world) fillDisk() {
	w.note(event{Kind: diskFull, Node: origin})
	shell("! cat /dev/zero >%s/ballast 2>/dev/null", disk)
}

func (w *world) freeDisk() {
	shell("rm %s/ballast", disk)
	w.note(event{Kind: diskFree, Node: origin})
}

// survey notes which segments are on the disk.
func (w *world) survey() { w.note(event{Kind: surveyed, IDs: w.segmentsIn(dataDir)}) }

// segmentsIn knows nothing of a folder's format, except that a file holds a segment's layers, joined, at its end.
func (w *world) segmentsIn(folder string) (ids []string) {
	segments := w.encoder.everything()
	must(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) && path != folder { // a running member has renamed it
			return nil
		} else if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) { // a running member has removed it
			return nil
		}
		for _, s := range segments {
			if bytes.HasSuffix(data, s.body) {
				ids = append(ids, s.id)
			}
		}
		return err
	}))
	return ids
}
