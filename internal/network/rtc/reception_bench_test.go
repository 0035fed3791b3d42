package rtc

import (
	"context"
	"runtime/pprof"
	"testing"

	"layermesh/internal/network/transport"
)

// BenchmarkVisit makes them by UDP, as far as the Challenge. In a profile, -tagfocus end=tracker leaves only the tracker's part.
func BenchmarkVisit(b *testing.B) {
	var l *lobby
	pprof.Do(b.Context(), pprof.Labels("end", "tracker"), func(context.Context) { l = newLobby(b, "127.0.0.1:0", 1e9) })
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		opened := make(chan struct{})
		pipe := callerAt(i).Call("", l.direct(), transport.Events{Opened: func() { close(opened) }, Message: func(transport.Lane, []byte) {}, Closed: func() {}})
		<-opened
		pipe.Close()
	}
}
