package udp

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

func listen(t testing.TB, address string) *Socket {
	s, err := Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	time.AfterFunc(30*time.Second, func() { s.Close() }) // which ends a failing test
	return s
}

func local(s *Socket) Path {
	ip := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	return Path{netip.AddrPortFrom(ip, s.Addr().Port()), ip}
}

// checkBatches sends runs of every shape to two sockets, with packets between them that cannot be sent.
func checkBatches(t *testing.T, sender *Socket) {
	batch, receivers := sender.NewBatch(), []*Socket{listen(t, "127.0.0.1:0"), listen(t, ":0")}
	for _, sizes := range [][]int{{1}, {1200, 1200, 1200, 90}, {90, 1200, 1200}, {1200, 90, 90, 1200}, {MaxPacket + 1, 7}, make([]int, 100)} {
		var owed [2][][]byte
		for i, r := range receivers {
			for n, size := range sizes {
				if batch.Full() {
					batch.Flush()
				}
				packet := bytes.Repeat([]byte{byte(n)}, max(size, 5))
				if size > MaxPacket {
					sender.Write(packet, local(r))
					continue
				}
				batch.Queue(append(batch.Buffer(), packet...), local(r))
				owed[i] = append(owed[i], packet)
			}
			for range 2 {
				batch.Queue([]byte{1}, Path{Far: netip.AddrPortFrom(local(r).Near, 0)})
			}
		}
		batch.Flush()
		for i, r := range receivers {
			for len(owed[i]) > 0 {
				if _, err := r.Read(func(packet []byte, from Path) {
					if len(owed[i]) == 0 || !bytes.Equal(packet, owed[i][0]) || from.Far != local(sender).Far {
						t.Fatalf("of %v, a packet of %d bytes came from %v", sizes, len(packet), from)
					}
					owed[i] = owed[i][1:]
				}); err != nil {
					t.Fatalf("of %v, %d never came: %v", sizes, len(owed[i]), err)
				}
			}
		}
	}
}

func TestPacketsArriveAsTheyWereQueued(t *testing.T) {
	checkBatches(t, listen(t, "127.0.0.1:0"))
	checkBatches(t, listen(t, ":0"))
}

func TestABatchAllocatesNothing(t *testing.T) {
	s, left := listen(t, "127.0.0.1:0"), 0
	batch, to, take := s.NewBatch(), local(s), func([]byte, Path) { left-- }
	if n := testing.AllocsPerRun(100, func() {
		for ; left < 8; left++ {
			batch.Queue(batch.Buffer()[:1200], to)
		}
		for batch.Flush(); left > 0; {
			if _, err := s.Read(take); err != nil {
				t.Fatal(err)
			}
		}
	}); n > 0 {
		t.Errorf("it took %v allocations", n)
	}
}
