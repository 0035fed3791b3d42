package sctp

import (
	"bytes"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/pion/logging"
	pion "github.com/pion/sctp"
	"github.com/pion/transport/v5/dpipe"

	"layermesh/internal/lab/bubble"
)

// openPion returns the streams of an association of pion's.
func openPion(t testing.TB, under net.Conn) (streams [Streams]*pion.Stream) {
	a, err := pion.ClientContext(t.Context(), pion.WithNetConn(under), pion.WithLoggerFactory(&logging.DefaultLoggerFactory{Writer: io.Discard}),
		pion.WithMTU(testMTU), pion.WithMinCwnd(leastWindow), pion.WithEnableZeroChecksum(false))
	for i := 0; i < Streams && err == nil; i++ {
		streams[i], err = a.OpenStream(uint16(i), pion.PayloadTypeWebRTCBinary)
	}
	if err != nil {
		panic(err)
	}
	t.Cleanup(func() { a.Close() })
	return streams
}

func echo(s *pion.Stream) {
	buffer := make([]byte, MaxMessage)
	for n, err := s.Read(buffer); err == nil; n, err = s.Read(buffer) {
		s.WriteSCTP(buffer[:n], pion.PayloadTypeWebRTCBinary)
	}
}

func TestPionEchoesEveryMessageOverALossyPath(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, far := dpipe.Pipe()
		defer near.Close()
		go func() {
			for _, s := range openPion(t, far) {
				go echo(s)
			}
		}()
		a, began, r := New(safeMTU, testMTU, 1), time.Now(), mathrand.New(mathrand.NewPCG(1, 1))
		var owed [Streams][][]byte
		for i := range 100 {
			m := make([]byte, []int{1, 30, slice, slice + 1, MaxMessage}[i%5])
			rand.Read(m)
			owed[i%Streams] = append(owed[i%Streams], m)
			a.Send(i%Streams, nil, m)
		}
		for buffer := make([]byte, 2*testMTU); len(owed[0])+len(owed[1]) > 0; {
			if time.Since(began) > time.Hour {
				t.Fatalf("%d and %d never came back", len(owed[0]), len(owed[1]))
			}
			for _, packet := range drain(t, a, time.Since(began)) {
				if r.IntN(20) > 0 {
					near.Write(packet)
				}
			}
			near.SetReadDeadline(time.Now().Add(ackHold))
			n, _ := near.Read(buffer)
			if r.IntN(20) == 0 {
				continue
			}
			messages, err := a.Receive(time.Since(began), buffer[:n], nil)
			if err != nil {
				t.Fatal(err)
			}
			for _, m := range messages {
				if !bytes.Equal(m.Data, owed[m.Stream][0]) {
					t.Fatal("a message was changed")
				}
				owed[m.Stream] = owed[m.Stream][1:]
			}
		}
	})
}

func TestPionAndThisEndEachSkipWhatTheOtherGivesUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, far := dpipe.Pipe()
		defer near.Close()
		go func() {
			s := openPion(t, far)[perishable]
			s.SetReliabilityParams(false, pion.ReliabilityTypeRexmit, 1)
			echo(s)
		}()
		a, began := New(safeMTU, testMTU, 1), time.Now()
		a.Lifetime = time.Second
		// exchange sends a message, loses whichever way's data for a while, and returns the echoes.
		exchange := func(mark byte, loseOut, loseBack bool) (echoes []byte) {
			a.Send(perishable, nil, bytes.Repeat([]byte{mark}, slice))
			for from, buffer := time.Now(), make([]byte, 2*testMTU); time.Since(from) < time.Minute; {
				lossy := time.Since(from) < 10*time.Second
				for _, packet := range drain(t, a, time.Since(began)) {
					if !lossy || !loseOut {
						near.Write(packet)
					}
				}
				near.SetReadDeadline(time.Now().Add(ackHold))
				n, _ := near.Read(buffer)
				if lossy && loseBack && n > slice/8 {
					continue
				}
				messages, err := a.Receive(time.Since(began), buffer[:n], nil)
				if err != nil {
					t.Fatal(err)
				}
				for _, m := range messages {
					echoes = append(echoes, m.Data[0])
				}
			}
			return echoes
		}
		got := slices.Concat(exchange(1, false, false), exchange(2, true, false), exchange(3, false, false), exchange(4, false, true), exchange(5, false, false))
		if !bytes.Equal(got, []byte{1, 3, 5}) {
			t.Errorf("the echoes were %v", got)
		}
	})
}

// BenchmarkSlices passes slices of blocks one way and a request for each the other, with no socket or cipher. Run it with -cpu 1.
func BenchmarkSlices(b *testing.B) {
	b.Run("own", func(b *testing.B) {
		b.SetBytes(slice)
		for once := exchange(b); b.Loop(); {
			once()
		}
	})
	b.Run("pion", func(b *testing.B) {
		near, far := dpipe.Pipe()
		opened := make(chan [Streams]*pion.Stream)
		go func() { opened <- openPion(b, far) }()
		parent, child, buffer := openPion(b, near), <-opened, make([]byte, slice)
		b.SetBytes(slice)
		for b.Loop() {
			parent[1].Write(buffer)
			child[1].Read(buffer)
			child[0].Write(buffer[:20])
			parent[0].Read(buffer)
		}
	})
}
