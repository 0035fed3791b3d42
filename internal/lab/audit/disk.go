//go:build linux

package main

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"layermesh/internal/lab/rig"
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

// loneDisk is the disk of a single origin.
type loneDisk struct {
	*recorder
	plan    *plan
	encoder *encoder
}

// mount makes the origin's disk: in memory, or on a block device if the plan needs images of it.
func (d loneDisk) mount() {
	if shell("mkdir %s", disk); d.plan.blockDevice {
		shell("%s; mount -o loop %s %s", d.plan.format(device), device, disk)
	} else {
		shell("mount -t tmpfs -o size=%dm none %s", 64*sum(d.plan.layers())/sum(evenLadder), disk)
	}
	d.prepare()
}

// snapshot makes an image of the block device under a running origin, as a replica of it would be.
func (d loneDisk) snapshot() {
	shell("fsfreeze -f %[1]s; cp %[2]s %[3]s; fsfreeze -u %[1]s", disk, device, image)
}

func (d loneDisk) rollBack() {
	load(image, device, disk)
	d.lose("a snapshot")
}

// cutPower leaves a dead origin only what had reached its block device.
func (d loneDisk) cutPower() {
	shell("cp %[1]s %[1]s.synced", device)
	load(device+".synced", device, disk)
	d.survey()
}

func load(image, device, disk string) {
	shell("umount --lazy %[1]s; rm %[2]s; cp %[3]s %[2]s; mount -o loop %[2]s %[1]s", disk, device, image)
}

// restoreInPlace puts back only the segments, and leaves the rest of the folder as it is.
func (d loneDisk) restoreInPlace() {
	shell("rm -rf %[1]s/broadcasts; cp -a %[2]s/broadcasts %[1]s", dataDir, backup)
	d.lose("old segments")
}

// touch changes what the files say of themselves, and nothing that is in them.
func (d loneDisk) touch() { shell("chown -R 0 %[1]s; chmod -R go-w %[1]s", dataDir) }

// prepare leaves a data folder with only the encoder's token in it, as
// docs/operators/failures.md says to after a lost disk.
func (d loneDisk) prepare() {
	shell("rm -rf %[1]s; mkdir %[1]s; echo %[2]s >%[1]s/ingest.token; sync -f %[1]s", dataDir, token)
}

// backUp copies the folder of a running origin. A file may vanish meanwhile.
func (d loneDisk) backUp() {
	shell("rm -rf %[2]s; cp -a %[1]s %[2]s || test -d %[2]s", dataDir, backup)
}

func (d loneDisk) empty() {
	d.prepare()
	d.lose("nothing")
}

func (d loneDisk) restoreCopy() {
	shell("rm -rf %[1]s; cp -a %[2]s %[1]s", dataDir, backup)
	d.lose("an old copy")
}

// restoreImage removes what was written since the backup, and leaves the other
// files their inodes, as rolling back a whole disk would.
func (d loneDisk) restoreImage() {
	shell(`cd %s; find . -type f | while read -r f; do test -e %s/"$f" || rm "$f"; done`, dataDir, backup)
	d.lose("an old image")
}

func (d loneDisk) lose(replacement string) {
	d.encoder.forgetHistory()
	d.note(event{Kind: diskLost, Node: origin, Text: replacement})
	go d.attend()
}

// attend is the operator who, as the guide says to, puts an origin back on air once it is held.
func (d loneDisk) attend() {
	const attendFor, lookEvery = 30 * time.Second, 100 * time.Millisecond
	admin, data := d.encoder.admin, dataDir
	for i, began := 0, time.Now(); time.Since(began) < attendFor; i++ {
		if n := d.plan.members; n > 0 {
			admin, data = memberAdmin(i%n), memberDisk(i%n)+"/data"
		}
		go release(admin, data)
		time.Sleep(lookEvery)
	}
}

func release(admin, data string) {
	port := rig.Admin{Client: &patient, URL: admin, Token: rig.Token(data)}
	if _, programme := port.Ask(http.MethodGet, "/programme", ""); bytes.Contains(programme, []byte(`"on_air":false`)) {
		port.Ask(http.MethodPatch, "/programme", `{"action": "start"}`)
	}
}

func (d loneDisk) fill() {
	d.note(event{Kind: diskFull, Node: origin})
	shell("! cat /dev/zero >%s/ballast 2>/dev/null", disk)
}

func (d loneDisk) free() {
	shell("rm %s/ballast", disk)
	d.note(event{Kind: diskFree, Node: origin})
}

// survey notes which segments are on the disk.
func (d loneDisk) survey() { d.note(event{Kind: surveyed, IDs: d.encoder.segmentsIn(dataDir)}) }

// segmentsIn knows nothing of a folder's format, except that a file holds a segment's layers, joined, and then its commentaries, at its end.
func (e *encoder) segmentsIn(folder string) (ids []string) {
	segments := e.everything()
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
			if rest, found := bytes.CutSuffix(data, s.sounds); found && bytes.HasSuffix(rest, s.body) {
				ids = append(ids, s.id)
			}
		}
		return err
	}))
	return ids
}
