package rtc

import (
	"hash/maphash"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/network/knock"
)

func TestAStreamOfKnocksDrawsNoMoreThanItTook(t *testing.T) {
	shortest := stun.MustBuild(stun.TransactionID, stun.BindingRequest)
	firefox := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.Fingerprint)
	for _, from := range []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")} {
		for _, request := range []*stun.Message{shortest, firefox} {
			for _, apart := range []time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 999 * time.Millisecond} {
				c, took, drew := census{seed: maphash.MakeSeed()}, 0, 0
				for i := range time.Duration(1000) {
					if took += len(request.Raw) + headers(from.Is4()); c.mayAnswer(i*apart, request, from) {
						drew += len(knock.Answer(request, from, knock.Pass{})) + headers(from.Is4())
					}
				}
				if drew > took+mostExcess || drew < took*9/10 {
					t.Errorf("knocks of %d bytes from %v, %v apart, took %d and drew %d", len(request.Raw), from, apart, took, drew)
				}
			}
		}
	}
}
