//go:build linux

package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"layermesh/internal/lab/rig"
)

const (
	tapPort = 8200 // and the next ones, for the members of a group
	// framesEach is the pictures in a segment of the real encoder's.
	framesEach = 25
)

// startEncoder runs the real encoder on a small test pattern, and records what passes between it and the origin.
func (w *world) startEncoder() { w.encode("test") }

func (w *world) encode(source string) {
	admins, taps := []string{w.encoder.admin}, []string(nil)
	if members := w.encoder.members.Load(); members != nil {
		admins = *members
	}
	for i, admin := range admins {
		tap := "127.0.0.1:" + strconv.Itoa(tapPort+i)
		if taps = append(taps, "http://"+tap); w.running[routerHost] == nil {
			serve(tap, http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) { w.encoder.passOn(admin, to, r) }))
		}
	}
	w.note(event{Kind: newFeed})
	w.start(routerHost, "encoder", 0, nil, "encode", source, "--size", "320x180", "--fps", strconv.Itoa(framesEach),
		"--preset", "ultrafast", "--token", token, "--origin", strings.Join(taps, ","), "--receipts", "/run/receipts")
}

func (w *world) killEncoder() { w.signal(killed, routerHost) }

// passOn passes a request on to the origin, and its answer back.
func (e *encoder) passOn(admin string, w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	id := strings.TrimPrefix(r.URL.Path, "/ingest/")
	if r.Method == http.MethodPut && !slices.ContainsFunc(e.everything(), func(s segment) bool { return s.id == id }) {
		var layers [][]byte
		rest := bytes.NewBuffer(body)
		for size := range strings.SplitSeq(r.Header.Get("Layermesh-Layers"), ",") {
			n, _ := strconv.Atoi(size)
			layers = append(layers, rest.Next(n))
		}
		var sounds [][]byte
		layers[0], sounds = splitSounds(layers[0])
		age, _ := strconv.ParseInt(r.Header.Get("Layermesh-Age-Ms"), 10, 64)
		e.keep(id, layers, age, sounds...)
	}
	onward, err := http.NewRequest(r.Method, admin+r.URL.RequestURI(), bytes.NewReader(body))
	must(err)
	onward.Header = r.Header
	response, err := patient.Do(onward)
	if err == nil {
		w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	}
	status, answer := rig.Outcome(response, err)
	if r.Method == http.MethodPut {
		skipped, _ := strconv.Atoi(r.Header.Get("Layermesh-Skipped"))
		e.hear(segment{id: id, skipped: skipped}, status, answer)
	}
	w.WriteHeader(cmp.Or(status, http.StatusBadGateway))
	w.Write(answer)
}

// splitSounds returns a base as the mesh carries it, and the track in each of its boxes for sounds, after the language and the name.
func splitSounds(base []byte) (rest []byte, tracks [][]byte) {
	for len(base) > 0 {
		box := base[:binary.BigEndian.Uint32(base)]
		if base = base[len(box):]; string(box[4:8]) != "lmst" {
			rest = append(rest, box...)
		} else {
			tracks = append(tracks, bytes.SplitN(box[8:], []byte{0}, 3)[2])
		}
	}
	return rest, tracks
}
