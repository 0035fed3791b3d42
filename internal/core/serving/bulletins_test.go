package serving_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func (s *fixture) bulletin(topic stream.Topic, version uint64, size int) stream.Bulletin {
	return stream.Bulletin{Topic: topic, Version: version, Body: make([]byte, size)}.Sign(s.show.PrivateKey(), s.show.Name)
}

// advertise lets time pass, and returns how many bulletins each of some children has been sent meanwhile.
func (s *fixture) advertise(d time.Duration, children ...mesh.Addr) (sent []int) {
	s.Wipe()
	for end := s.Now + d; s.Now < end; s.Now += 125 * time.Millisecond {
		s.Advertise(s.Now)
	}
	for _, c := range children {
		sent = append(sent, len(script.Heard[*wire.Bulletin](s.Scene, c)))
	}
	return sent
}

func TestOnlyTheNewestGenuineBulletinOfEachTopicIsKept(t *testing.T) {
	s := newFixture(t, 0)
	forged := s.bulletin(stream.Servers, 5, 10)
	forged.Version = 9
	for i, c := range []struct {
		b            stream.Bulletin
		news, forged bool
	}{
		{s.bulletin(stream.Servers, 5, 10), true, false},
		{s.bulletin(stream.Servers, 5, 10), false, false},
		{s.bulletin(stream.Servers, 4, 10), false, false},
		{forged, false, true},
		{s.bulletin(stream.Topics-1, 1, 10), true, false},
		{s.bulletin(stream.Servers, 6, 10), true, false},
	} {
		before := s.Bulletins.Digest()
		if news, err := s.Bulletins.Post(s.show.Identity, c.b); news != c.news || (err != nil) != c.forged || (s.Bulletins.Digest() != before) != c.news {
			t.Errorf("bulletin %d was news %v, with error %v", i, news, err)
		}
	}
}

func TestAChildIsSentOnlyTheBulletinsThatItMayLack(t *testing.T) {
	s := newFixture(t, mesh.Mbps, ann)
	want := func(when string, toAnn, toBob, toCat int) {
		t.Helper()
		if got := s.advertise(3*time.Second, ann, bob, cat); [3]int(got) != [3]int{toAnn, toBob, toCat} {
			t.Errorf("%s, they were sent %v", when, got)
		}
	}
	s.Bulletins.Post(s.show.Identity, s.bulletin(stream.Servers, 1, 300))
	s.Bulletins.Post(s.show.Identity, s.bulletin(stream.Topics-1, 1, 300))
	s.Adopt(s.Now, bob, wire.Subscribe{Aim: 1, Posted: s.Bulletins.Digest()})
	s.Adopt(s.Now, cat, wire.Subscribe{Aim: 1, Posted: 77})
	want("at first", 2, 0, 2)
	s.Adopt(s.Now, ann, wire.Subscribe{Aim: 1})
	want("with nothing new", 0, 0, 0)
	s.Bulletins.Post(s.show.Identity, s.bulletin(stream.Servers, 2, 300))
	want("after one change", 1, 1, 1)
}

func TestTheLongestBulletinTakesLittleOfAnUplink(t *testing.T) {
	const upload, span = mesh.Mbps, 10 * time.Second
	children := []mesh.Addr{ann, bob, cat, eve, script.Crowd, script.Crowd + 1}
	s, sent := newFixture(t, upload, children...), 0
	s.Bulletins.Post(s.show.Identity, s.bulletin(stream.Programme, 1, stream.MaxBulletinLen))
	for _, n := range s.advertise(span, children...) {
		sent += n
	}
	if share := float64(sent*stream.MaxBulletinLen) / (upload * span.Seconds()); sent < 2 || share > 0.03 {
		t.Errorf("%d copies took %.3f of the uplink", sent, share)
	}
}

func TestAChildThatComesAfterAllHaveHadABulletinIsSentIt(t *testing.T) {
	s := newFixture(t, mesh.Mbps, ann)
	s.Bulletins.Post(s.show.Identity, s.bulletin(stream.Servers, 1, 300))
	s.advertise(3*time.Second, ann)
	s.Adopt(s.Now, bob, wire.Subscribe{Aim: 1})
	if got := s.advertise(3*time.Second, ann, bob); [2]int(got) != [2]int{0, 1} {
		t.Errorf("the old child and the new were sent %v", got)
	}
}
