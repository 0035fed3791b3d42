//go:build linux

package main

import (
	"bytes"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/lab/rig"
)

// outside is where every host finds the audit's own CDN or site. It is on the router, which neither counts nor filters that traffic.
const outside = "10.9.0.1:8000"

func serve(at string, handler http.Handler) {
	l, err := net.Listen("tcp", at)
	must(err)
	go http.Serve(l, handler)
}

// cdn is a cache as docs/operators/cdn.md asks for, until it is given a fault.
type cdn struct {
	*world
	objects sync.Map // what returns each, by path
	fault   atomic.Pointer[cdnFault]
}

// A cdnFault spoils the answer to a request for video or sound. It returns the body, or nil to drop the connection.
type cdnFault struct {
	name  string
	spoil func(c *cdn, r *http.Request, body []byte) []byte
}

type object struct {
	status int
	body   []byte
	until  time.Time
}

func newCDN(w *world) *cdn {
	c := &cdn{world: w}
	c.fault.Store(new(cdnFault))
	serve(outside, c)
	return c
}

var maxAge = regexp.MustCompile(`max-age=(\d+)`)

// get collapses requests that come together.
func (c *cdn) get(path string) object {
	fetch, _ := c.objects.LoadOrStore(path, new(sync.OnceValue(func() (o object) {
		pull, _ := os.ReadFile(dataDir + "/pull.url")
		response, err := patient.Get(strings.TrimSpace(string(pull)) + path)
		if o.status, o.body = rig.Outcome(response, err); o.status == 0 {
			o.status = http.StatusBadGateway
		} else if age := maxAge.FindStringSubmatch(response.Header.Get("Cache-Control")); age != nil {
			o.until = time.Now().Add(time.Duration(number(age[1])) * time.Second)
		}
		return o
	})))
	asked, o := time.Now(), (*fetch.(*func() object))()
	if time.Now().After(o.until) && c.objects.CompareAndDelete(path, fetch) && !o.until.IsZero() && asked.After(o.until) {
		return c.get(path)
	}
	return o
}

func (c *cdn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	resident, _ := c.residents.Load(host)
	name, _ := resident.(string)
	o, fault := c.get(r.URL.Path), c.fault.Load()
	c.note(event{Kind: fetched, Node: name, ID: filepath.Base(r.URL.Path), Status: o.status, Reason: r.Header.Get("Range"), Text: fault.name})
	if fault.spoil != nil {
		if o.body = fault.spoil(c, r, o.body); o.body == nil {
			panic(http.ErrAbortHandler)
		}
	}
	if o.status != http.StatusOK {
		http.Error(w, "", o.status)
		return
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(o.body))
}

// stain is what a corrupt CDN writes, so that it can be looked for.
const stain = "audit: not signed"

// only has a fault spare all but the objects whose names end in some way.
func only(name, endings string, spoil func(*cdn, *http.Request, []byte) []byte) *cdnFault {
	return &cdnFault{name, func(c *cdn, r *http.Request, body []byte) []byte {
		if !strings.Contains(endings, filepath.Ext(r.URL.Path)) || filepath.Ext(r.URL.Path) == "" {
			return body
		}
		return spoil(c, r, body)
	}}
}

func stained(_ *cdn, _ *http.Request, body []byte) []byte {
	body = bytes.Clone(body)
	for at := len(body) - len(stain); at > 1000; at -= 8000 {
		copy(body[at:], stain)
	}
	return body
}

// mistaken gives the object of the segment before.
func mistaken(c *cdn, r *http.Request, _ []byte) []byte {
	folder, name := filepath.Split(r.URL.Path)
	seq, kind, _ := strings.Cut(name, ".")
	return c.get(folder + strconv.Itoa(number(seq)-1) + "." + kind).body
}

func frozen(_ *cdn, r *http.Request, _ []byte) []byte {
	<-r.Context().Done()
	return nil
}

func dead(*cdn, *http.Request, []byte) []byte { return nil }

// fail gives the CDN a fault for a while. That excuses only those who have no other source.
func (c *cdn) fail(s *script, from, to float64, fault *cdnFault, dependants ...int) {
	tell := func(kind string) {
		each(dependants, func(host int) {
			c.note(event{Kind: kind, Node: c.running[host].Name, Text: "its CDN is " + fault.name})
		})
	}
	s.at(from, func() { tell(hindered); c.fault.Store(fault) })
	s.at(to, func() { c.fault.Store(new(cdnFault)); tell(relieved) })
}
