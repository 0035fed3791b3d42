package transport

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
)

func listing(t *testing.T, version uint64, all ...servers.Server) stream.Bulletin {
	list, err := servers.List{}.Revise(servers.List{Servers: all})
	if err != nil {
		t.Fatal(err)
	}
	return stream.Bulletin{Version: version, Body: list.Encode()}
}

// follower returns an endpoint with no tracker beside it.
func follower(id Identity, link streamlink.Link) *rig {
	r, loop := &rig{}, node.NewLoop()
	loop.Stop() // the test makes every call itself
	r.Endpoint = NewSite(loop, link).Endpoint(r, id)
	r.Serve(r)
	return r
}

func (r *rig) sockets() (urls []string) {
	for _, l := range r.lines {
		urls = append(urls, l.url)
	}
	return urls
}

func TestAListChangesWhomAViewerCallsButEndsNoSocketThatItStillNeeds(t *testing.T) {
	r := follower(Anonymous(), streamlink.Link{Trackers: []string{"http://a", "http://b"}, Relays: []string{"http://r"}})
	r.Send(mesh.Tracker(1), mesh.Frame{Head: frame})
	toB := r.last()
	b, c, s := servers.Server{Role: servers.Member, Address: "http://b/"}, servers.Server{Role: servers.Tracker, Address: "http://c"}, servers.Server{Role: servers.Relay, Address: "http://s"}
	r.site.Follow(0, listing(t, 2, s, c, b, servers.Server{Role: 99, Address: "http://new"}, servers.Server{Role: servers.Relay, Address: "file:///x"}))
	r.site.Follow(0, listing(t, 1, b))
	listed, spare := r.site.Slots(servers.Member, servers.Tracker)
	if len(listed) != 2 || listed[1] != mesh.Tracker(1) || !slices.Equal(spare, []mesh.Addr{mesh.Tracker(0)}) || toB.closed {
		t.Errorf("its trackers are %v, and its spares %v", listed, spare)
	}
	if got := r.sockets(); !slices.Equal(got, []string{"ws://c/tracker", "ws://b/tracker", "ws://a/tracker"}) {
		t.Errorf("it may call %v", got)
	}
	r.Send(listed[0], mesh.Frame{Head: frame})
	toC := r.last()
	r.site.Follow(0, listing(t, 3, b))
	if r.site.flush(0); !toC.closed || !slices.Contains(r.closed, listed[0]) || toB.closed {
		t.Errorf("once one was retired, it was told of %v", r.closed)
	}
}

func TestAFullListLeavesNoRoomForSpares(t *testing.T) {
	r := follower(Anonymous(), streamlink.Link{Trackers: []string{"http://a", "http://a", "http://b"}})
	for version := range uint64(3) {
		var all []servers.Server
		for i := range servers.Most {
			all = append(all, servers.Server{Role: servers.Tracker, Address: fmt.Sprint("http://t", i+40*int(version))})
		}
		r.site.Follow(0, listing(t, version+1, all...))
		listed, spare := r.site.Slots(servers.Tracker)
		if slices.Sort(listed); len(slices.Compact(listed)) != servers.Most || len(spare) > 0 {
			t.Fatalf("its trackers are %v, and its spares %v", listed, spare)
		}
	}
}

func TestAnOriginCallsOnlyTheListedLoneTrackers(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	r := follower(Vouched(key, mesh.Origin), streamlink.Link{Trackers: []string{"http://a", "http://old"}})
	r.site.Follow(0, listing(t, 1, servers.Server{Role: servers.Member, Address: "http://a"}, servers.Server{Role: servers.Relay, Address: "http://r"}, servers.Server{Role: servers.Tracker, Address: "http://t"}))
	if got := r.sockets(); !slices.Equal(got, []string{"ws://t/tracker"}) {
		t.Errorf("it calls %v", got)
	}
}

func TestALoneTrackerSpreadsOffersOverTheOriginsThatCanFeedAChild(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	r := newRigFor(t, streamlink.Link{Stream: stream.Identity{Key: public}, Trackers: []string{"http://a"}})
	ping := func(p *pipe, newest uint32, serving byte) *pipe {
		p.Message(Control, slices.Concat([]byte{msgPing, 8: 0}, be.AppendUint32(nil, newest), make([]byte, 8), []byte{serving, 0, 0, 0, 0}))
		return p
	}
	origin := func(newest uint32, serving byte) *pipe {
		return ping(r.visitor(Vouched(key, mesh.Origin)), newest, serving)
	}
	all := []*pipe{origin(9, 1), origin(10, 1), origin(10, 1), origin(10, 1), origin(99, 0), origin(0, 1)}
	viewer, session := r.visitor(Anonymous()), uint32(0)
	want := func(when string, signals ...int) {
		t.Helper()
		var got []int
		for _, p := range append(all, viewer) {
			p.sent = nil
		}
		for range 6 {
			s := offer
			session++
			s.session = session
			viewer.Message(Control, envelope(msgRelay, mesh.Origin, s))
			viewer.Message(Control, envelope(msgRelay, mesh.Origin, s)) // as when it has more candidates
		}
		for _, p := range append(all, viewer) {
			got = append(got, len(p.sent))
		}
		if !slices.Equal(got, signals) {
			t.Errorf("%s, the origins and the viewer were sent %v signals, and not %v", when, got, signals)
		}
	}
	want("at first", 0, 4, 4, 4, 0, 0, 0)
	r.board.origins.all[1].pinged -= 2 * time.Second
	want("with one frozen", 0, 0, 6, 6, 0, 0, 0)
	ping(all[2], 10, 0)
	all[3].Closed()
	want("with only that one left", 0, 12, 0, 0, 0, 0, 0)
	all[1].Closed()
	if want("with none", 0, 0, 0, 0, 0, 0, 12); r.board.HasOrigin() {
		t.Error("it thinks that it has an origin")
	}
}

func TestADialToTheOriginThroughAnotherTrackerDoesNotWaitForTheFirst(t *testing.T) {
	r := follower(Anonymous(), streamlink.Link{Trackers: []string{"http://a", "http://b"}})
	r.Dial(mesh.Origin, mesh.Tracker(0))
	first := r.last()
	r.Hangup(mesh.Origin)
	if r.Dial(mesh.Origin, mesh.Tracker(1)); !first.closed || r.handshakes[mesh.Origin].via != mesh.Tracker(1) {
		t.Error("it still waits for an answer through the first")
	}
}
