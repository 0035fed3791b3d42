//go:build linux

package main

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

const (
	tapAddress = "127.0.0.1:8081"
	// framesEach is the pictures in a segment of the real encoder's.
	framesEach = 25
)

// startEncoder runs the real encoder on a small test pattern, and records what passes between it and the origin.
func (w *world) startEncoder() {
	if w.running[routerHost] == nil {
		l, err := net.Listen("tcp", tapAddress)
		must(err)
		go http.Serve(l, w.encoder)
	}
	w.note(event{Kind: newFeed})
	w.start(routerHost, "encoder", 0, ignore, "encode", "test", "--size", "320x180", "--fps", strconv.Itoa(framesEach),
		"--preset", "ultrafast", "--token", token, "--origin", "http://"+tapAddress, "--receipts", "/run/receipts")
}

func (w *world) killEncoder() { w.signal(killed, routerHost) }

// ServeHTTP passes a request on to the origin, and its answer back.
func (e *encoder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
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
		age, _ := strconv.ParseInt(r.Header.Get("Layermesh-Age-Ms"), 10, 64)
		e.keep(id, layers, age)
	}
	onward, err := http.NewRequest(r.Method, e.admin+r.URL.RequestURI(), bytes.NewReader(body))
	must(err)
	onward.Header = r.Header
	response, err := client.Do(onward)
	if err == nil {
		w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	}
	status, answer := outcome(response, err)
	if r.Method == http.MethodPut {
		e.hear(id, r.Header.Get("Layermesh-Standby") != "", status, answer)
	}
	w.WriteHeader(cmp.Or(status, http.StatusBadGateway))
	w.Write(answer)
}
