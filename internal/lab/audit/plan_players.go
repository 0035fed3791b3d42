//go:build linux

package main

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
)

// players gives real video to outputs that misbehave: a player that is paused, a reader of the
// JSON that never reads, and a recording that is killed and then begun again under the same name.
var players = &plan{name: "players", cores: 2, originKbps: 8000, tests: append(slices.Clip(usual), outputs), write: func(s *script) {
	const pausing, unread, recording = 3, 4, 5
	s.begin(3, s.startEncoder)

	var pause sync.Mutex
	drained := make(chan struct{})
	s.at(10, func() {
		must(syscall.Mkfifo("/run/pipe", 0o600))
		s.startViewer(pausing, fast, "-o", "/run/pipe")
		go func() {
			defer close(drained)
			copySlowly("/run/pipe", "/run/piped.mp4", &pause)
		}()
	})
	s.at(22, pause.Lock, func() { s.note(event{Kind: hindered, Node: s.running[pausing].Name, Text: "its player is paused"}) })
	s.at(52, pause.Unlock, func() { s.note(event{Kind: relieved, Node: s.running[pausing].Name}) })
	s.at(72, func() {
		name := s.running[pausing].Name
		s.note(event{Kind: killed, Node: name})
		s.terminate(pausing)
		<-drained
		s.expectVideo("a paused player", "/run/piped.mp4", s.pictures(name)-1)
	})

	s.at(10, func() {
		const setPipeSize, onePage = 1031, 4096
		r, w, err := os.Pipe()
		must(err)
		syscall.Syscall(syscall.SYS_FCNTL, w.Fd(), setPipeSize, onePage)
		cmd := s.command(unread, "watch", s.link, "--json", "--quiet", "-o", "/run/unread.mp4")
		cmd.Stdout, cmd.Stdin = w, r // so that the pipe has a reader
		must(cmd.Start())
	})
	s.at(70, func() { s.expectVideo("a viewer whose JSON is not read", "/run/unread.mp4", (60_000-joinMs)/segmentMs) })

	const folder = "/run/recordings"
	var recorded []byte
	s.at(10, func() {
		shell("mkdir %s", folder)
		s.startViewer(recording, fast, "-o", folder+"/match.mp4")
	})
	s.send(35.5, killed, recording)
	s.at(36, func() {
		s.expectVideo("a recording that was killed", folder+"/match.mp4", s.pictures(s.running[recording].Name)-1)
		recorded, _ = os.ReadFile(folder + "/match.mp4")
		must(s.command(recording, "watch", s.link, "--quiet", "-o", folder+"/match.mp4").Start())
	})
	s.at(50, func() {
		files, _ := filepath.Glob(folder + "/*")
		s.observe(outputs, slices.ContainsFunc(files, func(name string) bool {
			data, _ := os.ReadFile(name)
			return bytes.HasPrefix(data, recorded)
		}), "after a second recording under the same name, the first was looked for in %v", files)
	})
	s.at(74, s.stopOrigin)
}}

// copySlowly copies a file, except while pause is held.
func copySlowly(from, to string, pause *sync.Mutex) {
	in, err := os.Open(from)
	must(err)
	defer in.Close()
	out, err := os.Create(to)
	must(err)
	defer out.Close()
	for err == nil {
		_, err = io.CopyN(out, in, 4096)
		pause.Lock()
		pause.Unlock() //lint:ignore SA2001 it only waits
	}
}

// expectVideo has ffprobe count the pictures of a file.
func (w *world) expectVideo(what, file string, segments int) {
	out, _ := exec.Command("ffprobe", "-v", "quiet", "-select_streams", "v", "-count_packets",
		"-show_entries", "stream=nb_read_packets", "-of", "default=nw=1:nk=1", file).Output()
	frames, _ := strconv.Atoi(string(bytes.TrimSpace(out)))
	w.observe(outputs, segments > 0 && frames >= segments*framesEach, "%s was owed %d segments, and got %d", what, segments, frames/framesEach)
}

// pictures counts those that a viewer has reported so far.
func (w *world) pictures(name string) int {
	return w.count(func(e event) bool { return e.Kind == played && e.Node == name && e.Layers > 0 })
}

// count reads the record so far.
func (w *world) count(picks func(event) bool) (n int) {
	events, _ := readRecord(filepath.Join(w.router.Logs, "record.jsonl"))
	for _, e := range events {
		if picks(e) {
			n++
		}
	}
	return n
}
