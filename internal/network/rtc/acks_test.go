package rtc

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAcknowledgementsThatALaterOneCoversAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := make(chan byte, 100)
		f := ackFilter{write: func(packet []byte, _ netip.AddrPort) { sent <- packet[1] }}
		send := func(length int, names string) {
			for _, name := range []byte(names) {
				f.send(append([]byte{applicationData, name}, make([]byte, length-2)...), netip.AddrPort{})
			}
		}
		want := func(after time.Duration, names string) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			var got []byte
			for len(sent) > 0 {
				got = append(got, <-sent)
			}
			if !slices.Equal(got, []byte(names)) {
				t.Errorf("sent %q, want %q", got, names)
			}
		}
		send(ackLen, "ab")
		send(ackLen+4, "MN")
		want(0, "MN")
		want(ackHold, "b")
		send(ackLen, "cdefghi")
		want(0, "g")
		want(ackHold, "i")
		want(time.Second, "")
	})
}
