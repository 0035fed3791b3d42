package link

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestPacketsAndTheirAcknowledgementsAreCharged(t *testing.T) {
	for _, c := range []struct{ frames, bytes, sent, atOnce, later int }{
		{1, 20, 20 + 97, 0, 1},
		{2, 20, 2 * (20 + 97), 1, 1},
		{1, 1156, rtcPacket, 0, 1},
		{1, 1157, 1157 + 2*97, 1, 1},
		{3, 3 * 1156, 9 * rtcPacket, 4, 5},
	} {
		w := linked(Config{Upload: fast})
		sender, receiver := w.tab(ann), w.tab(bob)
		w.send(slices.Repeat([]mesh.Frame{slice(c.bytes)}, c.frames)...)
		w.run(oneWay + 199*ms)
		w.do(bob, func(l *Link) { l.Send(ann, control(1)) }) // no acknowledgement rides with it
		atOnce := receiver(Acks)
		w.run(2 * ms)
		if sender() != int64(c.sent) || atOnce != int64(93*c.atOnce) || receiver(Acks) != int64(93*c.later) {
			t.Errorf("%+v: %d were sent, and %d and then %d in acknowledgements", c, sender(), atOnce, receiver(Acks))
		}
	}
}

func TestAnIdleConnectionCostsEachEndAKeepalive(t *testing.T) {
	w := linked(Config{Upload: fast})
	end, middle := w.tab(ann), w.tab(bob)
	if w.run(15 * time.Second); end() != 3*250 || middle() != 6*250 {
		t.Errorf("one connection cost %d, and two %d", end(), middle())
	}
}

func TestControlDoesNotOvertakeBlocksInTheUplink(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	w.send(slice(14*1156), control(1156))
	if u := w.links[ann].Usage(w.now); u.Buffered != 10*rtcPacket {
		t.Errorf("%d bytes are in the buffer", u.Buffered)
	}
	w.want(t, "2110 bob 16184; 2120 bob 1156")
}

func TestWhatOverflowsTheUplinkIsRepairedLater(t *testing.T) {
	w := linked(Config{Upload: rtcSlow / 5}) // 50 ms a packet: the bucket holds one, and the buffer three more
	spent := w.tab(ann)
	w.send(slice(6*1156), slice(100))
	// The first four have left by 2150. The repair follows that by two round trips and 105 ms.
	w.want(t, "2405 bob 6936; 2405 bob 100")
	if u := w.links[ann].Usage(w.now); u.Overflowed != 2 || spent(Resends) != 2*rtcPacket {
		t.Errorf("%d bytes were sent again: %+v", spent(Resends), u)
	}
}

func TestAMomentsSlumpDoesNotCountSecondsOfSendingAsOne(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	w.links[ann].SetRates(w.now, rtcSlow/400, fast)
	w.send(control(1156), control(1156)) // four seconds each
	w.links[ann].SetRates(w.now, rtcSlow, fast)
	for range 100 {
		w.send(control(1156), control(1156))
		w.run(40 * ms)
	}
	if peak := w.links[ann].Usage(w.now).Peak; peak > rtcSlow {
		t.Errorf("%d bytes were counted in one second", peak)
	}
}

func TestLossCostsTimeAndBytesButNeverOrder(t *testing.T) {
	for seed := range uint64(10) {
		w := linked(Config{Upload: fast, Seed: seed})
		w.links[ann].up.loss = 1 << 32 / 5
		spent, repaired := w.tab(ann), int64(0)
		for i := range 200 {
			began := w.now
			w.send(control(1000+i%100), control(20))
			for w.diary = nil; len(w.diary) < 2 && w.now < began+time.Minute; {
				w.run(5 * ms)
			}
			var at, first int
			fmt.Sscanf(w.diary[0], "%d bob %d", &at, &first)
			if took := w.now - began; first != 1000+i%100 || took > oneWay+5*ms && took < oneWay+4*oneWay+105*ms {
				t.Fatalf("seed %d: after %v: %v", seed, took, w.diary)
			} else if took > oneWay+5*ms {
				repaired++
			}
		}
		if repaired < 30 || spent(Resends) < repaired*(20+97) {
			t.Errorf("seed %d: %d repairs cost %d bytes", seed, repaired, spent(Resends))
		}
	}
}

// A pair is missing only if it is lost so often that its lifetime ends.
func TestLostBlocksAreRepairedInOrderUntilTheyAreTooOld(t *testing.T) {
	for seed := range uint64(10) {
		w := linked(Config{Upload: fast, Seed: seed})
		w.links[ann].up.loss = 1 << 32 / 5
		spent, repaired, missing := w.tab(ann), int64(0), 0
		for i := range 200 {
			began := w.now
			w.send(slice(1000+i%100), slice(20))
			for w.diary = nil; len(w.diary) < 2 && w.now < began+2*mesh.BulkLifetime; {
				w.run(5 * ms)
			}
			if len(w.diary) < 2 {
				missing++
				continue
			}
			var at, first int
			fmt.Sscanf(w.diary[0], "%d bob %d", &at, &first)
			if took := w.now - began; first != 1000+i%100 || took > oneWay+5*ms && took < oneWay+4*oneWay+105*ms {
				t.Fatalf("seed %d: after %v: %v", seed, took, w.diary)
			} else if took > oneWay+5*ms {
				repaired++
			}
		}
		if repaired < 30 || missing > 10 || spent(Resends) < repaired*(20+97) {
			t.Errorf("seed %d: %d repairs cost %d bytes, and %d pairs are missing", seed, repaired, spent(Resends), missing)
		}
	}
}

func TestTheWindowGrowsWithUseAndIsHalvedByAFullDownlink(t *testing.T) {
	w := linked(Config{Upload: fast})
	window := func() int32 { return leastWindow + w.links[ann].wire.(*webrtc).conns.get(bob).grown }
	w.send(slice(20 * 1156))
	w.want(t, "2060 bob 23120") // two flights
	w.send(slice(1_000_000))
	w.run(10 * time.Second)
	grown, spent := window(), w.tab(ann)
	w.links[bob].SetRates(w.now, fast, rtcSlow)
	w.send(slice(30 * 1156))
	if w.run(time.Second); grown < 2*leastWindow || window() != grown/2 || spent(Resends) == 0 {
		t.Errorf("the window went from %d to %d, and %d bytes were sent again", grown, window(), spent(Resends))
	}
}

func TestWhatOverflowsADownloadComesAgainAndHoldsUpItsChannel(t *testing.T) {
	w := linked(Config{Upload: fast, Download: rtcSlow, DownloadBuffer: 50 * ms})
	spent := w.tab(ann)
	w.send(slice(12 * 1156)) // the bucket and the buffer hold just under ten packets
	w.run(100 * ms)
	w.send(slice(100))
	w.send(control(20))
	if w.run(150 * ms); len(w.diary) != 1 {
		t.Errorf("before the repair, Bob had %v", w.diary)
	}
	w.run(time.Second)
	if len(w.diary) != 3 || !strings.HasSuffix(w.diary[1], " 13872") {
		t.Errorf("after it, he had %v", w.diary)
	}
	if spilt := w.links[bob].Usage(w.now).Spilt; spilt != 3 || spent(Resends) != 3*rtcPacket {
		t.Errorf("%d packets were dropped, and %d bytes sent again", spilt, spent(Resends))
	}
}

func TestAFloodOfAConnectionIsBoundedAndKeepsToTheRate(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	for range 2000 {
		w.send(control(1000))
		w.run(ms)
	}
	w.run(time.Minute)
	if u := w.links[ann].Usage(w.now); u.Dropped < 1400 || int(u.Dropped)+len(w.diary) != 2000 || u.Peak > rtcSlow*105/100+rtcPacket {
		t.Errorf("%d arrived, with %+v", len(w.diary), u)
	}
}

// The buffer would have taken 10 s to empty, had the uplink not recovered.
func TestARepairDoesNotWaitForABufferThatHasEmptied(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	w.do(bob, func(l *Link) {
		for range 4 {
			l.Send(cat, block(4000))
		}
		l.SetRates(w.now, rtcSlow/80, fast)
		l.Send(ann, control(1))
	})
	w.run(time.Second)
	w.do(bob, func(l *Link) { l.SetRates(w.now, rtcSlow, fast) })
	w.diary = nil
	if w.run(longestRepair + 2*buffer); !strings.Contains(fmt.Sprint(w.diary), "ann") {
		t.Errorf("ann has yet to hear: %v", w.diary)
	}
}

func TestAFallenUplinkSoonStopsResendingBlocks(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	w.do(bob, func(l *Link) {
		l.SetRates(w.now, rtcSlow/20, fast)
		for range 40 {
			l.Send(cat, block(4000))
		}
	})
	resent := func() (bytes int64) {
		w.do(bob, func(l *Link) { bytes = l.Usage(w.now).Bytes[Resends] })
		return bytes
	}
	w.run(mesh.BulkLifetime + buffer)
	before := resent()
	if w.run(10 * time.Second); resent() != before {
		t.Errorf("it sent %d bytes again after their lifetime", resent()-before)
	}
}
