package transport

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// chromium is an offer as that browser writes it.
const chromium = `v=0
o=- 4611731400430051336 2 IN IP4 127.0.0.1
s=-
t=0 0
a=group:BUNDLE 0
a=extmap-allow-mixed
a=msid-semantic: WMS
m=application 61000 UDP/DTLS/SCTP webrtc-datachannel
c=IN IP4 203.0.113.9
a=candidate:1 1 udp 2113937151 0f3c7a52-9d1e-4b6a-8c25-7e41d09b36fa.local 50000 typ host generation 0 network-cost 999
a=candidate:2 1 tcp 1518280447 192.168.1.5 9 typ host tcptype active generation 0
a=candidate:3 1 udp 1677729535 203.0.113.9 61000 typ srflx raddr 0.0.0.0 rport 0 generation 0
a=candidate:4 1 udp 33562367 2001:db8::7 49200 typ relay raddr 203.0.113.9 rport 61000 generation 0
a=ice-ufrag:Kq3/
a=ice-pwd:Zr8mW1+tYb0cXk5uHn2sLd7e
a=ice-options:trickle
a=fingerprint:sha-256 01:02:03:04:05:06:07:08:09:0A:0B:0C:0D:0E:0F:10:11:12:13:14:15:16:17:18:19:1A:1B:1C:1D:1E:1F:20
a=setup:actpass
a=mid:0
a=sctp-port:5000
a=max-message-size:262144
`

var sample, _ = ParseSDP(chromium)

func TestAnOfferKeepsWhatMattersAndLittleElse(t *testing.T) {
	want := []Candidate{
		{Type: Host, Name: "0f3c7a52-9d1e-4b6a-8c25-7e41d09b36fa.local", Port: 50000},
		{Type: Reflexive, IP: netip.MustParseAddr("203.0.113.9"), Port: 61000},
		{Type: Relayed, IP: netip.MustParseAddr("2001:db8::7"), Port: 49200},
	}
	if sample.Ufrag != "Kq3/" || sample.Fingerprint[31] != 32 || !reflect.DeepEqual(sample.Candidates, want) {
		t.Errorf("read as %+v", sample)
	}
	if n := len(envelope(msgRelay, 100, offer)); n != 148 {
		t.Errorf("%d bytes of SDP became %d, but docs/developers/transport.md says 148", len(chromium), n)
	}
}

func FuzzSignal(f *testing.F) {
	injected := sample
	injected.Ufrag = "abcd\r\na=ice-lite"
	for _, s := range []signal{{sigOffer, 7, sample, far}, {sigAnswer, 7, injected, sameMachine}, {kind: sigBusy}} {
		f.Add(s.append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		s, ok := decodeSignal(b)
		if ok && !bytes.Equal(s.append(nil), b) {
			t.Fatalf("%x came back as %x", b, s.append(nil))
		}
		if ok && strings.Count(s.SDP(true), "\n") != strings.Count(Description{}.SDP(true), "\n")+len(s.Candidates) {
			t.Fatalf("a signal wrote its own SDP:\n%s", s.SDP(true))
		}
	})
}

func FuzzSDP(f *testing.F) {
	f.Add(chromium)
	f.Fuzz(func(t *testing.T, sdp string) {
		if d, ok := ParseSDP(sdp); ok {
			s, _ := decodeSignal(signal{sigOffer, 1, d, far}.append(nil))
			if again, _ := ParseSDP(s.SDP(true)); !reflect.DeepEqual(d, again) {
				t.Fatalf("%+v arrived as %+v", d, again)
			}
		}
	})
}

func TestAProofHoldsForOneAddressOnOnePipe(t *testing.T) {
	public, broadcaster, _ := ed25519.GenerateKey(nil)
	s, ann, bob, here := stream.Identity{Key: public, Name: "final"}, Anonymous(), Anonymous(), []byte("here")
	for name, c := range map[string]struct {
		proof []byte
		want  mesh.Addr
	}{
		"a viewer":                    {ann.prove(s, here), ann.addr},
		"the origin":                  {Vouched(broadcaster, mesh.Origin).prove(s, here), mesh.Origin},
		"another pipe":                {ann.prove(s, []byte("there")), 0},
		"another stream":              {ann.prove(stream.Identity{Key: public, Name: "semi"}, here), 0},
		"a viewer as another":         {Identity{bob.addr, ann.key}.prove(s, here), 0},
		"a viewer as the origin":      {Identity{mesh.Origin, ann.key}.prove(s, here), 0},
		"the broadcaster as a viewer": {Vouched(broadcaster, ann.addr).prove(s, here), 0},
	} {
		if got := verify(s, here, c.proof); got != c.want {
			t.Errorf("%s: proved %x, want %x", name, got, c.want)
		}
	}
}
