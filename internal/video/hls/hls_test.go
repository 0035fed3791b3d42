package hls

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/objects"
	"layermesh/internal/video/media"
)

// The numbers are those of Apple's HLS authoring specification.
func TestApplesRulesAreKept(t *testing.T) {
	s, all := newSite(nil, nil), broadcast(0, "vvvvvvvveevvpvvjvv")
	for i := range all {
		if w := s.play(all[i:i+1], nil).asCache("1.m3u8"); (w.Code == 200) != (i >= 5) || w.Code == 200 && len(s.list("1.m3u8")) < 6 {
			t.Fatalf("8.11: after %d segments the playlist is\n%s", i+1, w.Body)
		}
	}
	w := s.ask("2.m3u8", "Accept-Encoding", "br, gzip")
	if w.Header().Get("Content-Encoding") != "gzip" || w.Header().Get("Vary") != "Accept-Encoding" {
		t.Fatal("10.1:", w.Header())
	}
	text := string(must(io.ReadAll(must(gzip.NewReader(w.Body)))))
	for _, refusal := range []string{"", "identity", "gzip;q=0", "gzip; q=0.0, br"} {
		if plain := s.ask("2.m3u8", "Accept-Encoding", refusal).Body.String(); plain != text {
			t.Errorf("%q drew %q", refusal, plain)
		}
	}
	if !strings.Contains(text, "#EXT-X-DISCONTINUITY-SEQUENCE:0\n#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:04.000Z\n") ||
		!strings.Contains(text, "#EXT-X-DISCONTINUITY\n#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:32.000Z\n") || strings.Count(text, "#EXT-X-DISCONTINUITY\n") != 3 {
		t.Errorf("8.4 and 8.17: the playlist is\n%s", text)
	}
	if master := s.ask("live.m3u8").Body.String(); !strings.Contains(master, `INSTREAM-ID="CC1"`) || strings.Count(master, `,CLOSED-CAPTIONS="cc"`) != 3 {
		t.Errorf("4.3: captions are not declared in\n%s", master)
	}

	// The player changes variant at every segment.
	last := map[int]byte{}
	for i := range 12 {
		name := s.list(fmt.Sprint(i%3+1, ".m3u8"))[i]
		if w = s.ask(name); w.Code != 200 {
			t.Fatal("8.18:", name, "draws", w.Code)
		}
		for p := range slices.Chunk(w.Body.Bytes(), 188) {
			pid, counter := int(p[1]&31)<<8|int(p[2]), p[3]&15
			if before, ok := last[pid]; ok && counter != (before+1)&15 || p[3]&16 == 0 {
				t.Fatalf("7.2: in %s, the counter of PID %d goes from %d to %d", name, pid, before, counter)
			}
			last[pid] = counter
		}
	}
}

// Caches keep these bytes under their addresses, and relays of different releases stand side by side.
func TestTheBytesChangeOnlyWithThePackagingsVersion(t *testing.T) {
	s := newSite(steady(6), map[uint32]int{3: 0})
	if got := fmt.Sprintf("v%d %.8x", objects.Packaging, sha256.Sum256(s.joined(t, "2.m3u8"))); got != "v1 1b336f4aae49a1b1" {
		t.Errorf("got %s; unless the clip has changed, raise objects.Packaging", got)
	}
}

// facts returns what a playlist says of each segment, by its media sequence number.
func facts(playlist string) map[int]string {
	said, index, breaks, lines := map[int]string{}, 0, 0, ""
	for line := range strings.Lines(playlist) {
		switch tag, value, _ := strings.Cut(strings.TrimSpace(line), ":"); tag {
		case "#EXTM3U", "#EXT-X-VERSION", "#EXT-X-TARGETDURATION":
		case "#EXT-X-MEDIA-SEQUENCE":
			fmt.Sscan(value, &index)
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			fmt.Sscan(value, &breaks)
		case "#EXT-X-DISCONTINUITY":
			breaks++
		default:
			if lines += line; line[0] != '#' {
				said[index], index, lines = fmt.Sprint(breaks, lines), index+1, ""
			}
		}
	}
	return said
}

// Players behind a cache see the servers' playlists by turns, and RFC 8216, 6.2.1 lets nothing about a listed segment change.
func TestNoServerContradictsAnotherWhateverItMissed(t *testing.T) {
	t.Parallel()
	wantNoContradiction(t, broadcast(36_000, "vvvlllvveeevpvjvvlpveevvvv"))
}

func wantNoContradiction(t *testing.T, all []stream.Segment) {
	said, sums := map[int]string{}, map[string][32]byte{}
	for seed := range uint64(40) {
		bubble.Test(t, func(t *testing.T) {
			random, s, end := rand.New(rand.NewPCG(seed, 0)), newSite(nil, nil), 0
			for i := random.IntN(len(all)) * int(seed%2); i < len(all); i++ {
				got := map[uint32]int{all[i].Seq: random.IntN(5) - 1}
				if seed == 0 {
					got = nil
				}
				w := s.play(all[i:i+1], got).ask("2.m3u8")
				if w.Code != 200 {
					continue
				}
				newest := 0
				for index, fact := range facts(w.Body.String()) {
					if newest = max(newest, index); said[index] != "" && said[index] != fact {
						t.Fatalf("seed %d: one lists\n%s\nand another\n%s", seed, said[index], fact)
					}
					said[index] = fact
				}
				if newest < end {
					t.Fatalf("seed %d: the playlist went back from %d to %d", seed, end, newest)
				}
				end = newest
				for _, name := range s.list("2.m3u8") {
					resp, body := s.get(name)
					at, sum := resp.Request.URL.Path, sha256.Sum256(body)
					if before, ok := sums[at]; ok && before != sum || resp.StatusCode != 200 {
						t.Fatalf("seed %d: %s has two contents, or draws %s", seed, at, resp.Status)
					}
					sums[at] = sum
				}
			}
		})
	}
}

func TestServersThatAllMissedAChangeOfFrameRateAgreeAboutIt(t *testing.T) {
	all := broadcast(0, "vvvllllll")
	whole := newSite(all, nil).ask("1.m3u8").Body.String()
	for _, missed := range []map[uint32]int{{3: noneOfIt}, {3: noneOfIt, 4: noneOfIt}, {4: noneOfIt, 5: noneOfIt, 6: 0}} {
		if got := newSite(all, missed).asCache("1.m3u8").Body.String(); got != whole {
			t.Errorf("one lists\n%s\nand the other\n%s", whole, got)
		}
	}
	if before, after, _ := strings.Cut(whole, "#EXT-X-DISCONTINUITY\n"); strings.Count(before, "#EXTINF:1.0000,") != 3 || strings.Count(after, "#EXTINF:1.0010,") != 6 {
		t.Errorf("the playlist is\n%s", whole)
	}
}

// The first manifest that it gets is not due for seconds. It waits only for a base, which tells of any break.
func TestARestartedServerHoldsAPlayersRequestAndListsWhatTheOthersDo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		all := steady(28)
		old, restarted := newSite(all[:20], nil), newSite(nil, nil)
		if w := restarted.asCache("1.m3u8"); w.Code != 503 {
			t.Error("a cache was not sent to another at once:", w.Code)
		}
		time.AfterFunc(2*time.Second, func() {
			restarted.Learn(all[27].Heading)
			restarted.SetTime(all[19].Due+lag, true)
			time.Sleep(time.Second)
			old.play(all[20:21], nil)
			restarted.play(all[20:21], nil)
		})
		if got, want := restarted.ask("1.m3u8"), old.ask("1.m3u8"); got.Code != 200 || got.Body.String() != want.Body.String() {
			t.Errorf("one lists\n%s\nand the other\n%s", want.Body, got.Body)
		}
		if pictures, _ := decode(t, restarted.joined(t, "1.m3u8")); pictures == 0 {
			t.Error("there is nothing in place of what it missed")
		}
		if w := restarted.play(all[21:25], nil).asCache("live.m3u8"); w.Code != 503 {
			t.Error("a newcomer would begin with a blank:", w.Code)
		}
	})
}

// Nothing comes in a burst, and a player that passes over some segments finds the count of discontinuities changed.
func TestAnOutageOrAJumpIsOnlyADiscontinuity(t *testing.T) {
	for _, story := range []string{strings.Repeat("e", 40) + "v", "j", "p"} {
		all := broadcast(0, "vvvvvvvv"+story)
		missed := map[uint32]int{}
		for _, seg := range all[8 : len(all)-1] {
			missed[seg.Seq] = noneOfIt
		}
		s := newSite(all, missed)
		playlist := s.asCache("1.m3u8").Body.String()
		if said := facts(playlist); len(said) != 9 || said[8][0] != '0' || said[9][0] != '1' {
			t.Errorf("%s: the playlist is\n%s", story, playlist)
		}
		if pictures, _ := decode(t, s.joined(t, "1.m3u8")); pictures != 9*30 {
			t.Errorf("%s: %d pictures", story, pictures)
		}
	}
}

func TestASegmentIsListedWhenItIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		all := broadcast(0, "vvvvvvvvvpv")
		s := newSite(all[:6], nil)
		for _, seg := range all[6:] {
			s.Learn(seg.Heading)
		}
		for second, want := range slices.Concat([]int{6, 7, 8}, slices.Repeat([]int{9}, 21), []int{10, 11, 11}) {
			if got := len(s.list("1.m3u8")); got != want {
				t.Fatalf("after %d s it lists %d", second, got)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestOnlyTheLatestAreKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		all := steady(50)
		s := newSite(all[:6], nil)
		first := s.list("1.m3u8")[0]
		for i := 6; i < len(all); i++ {
			time.Sleep(time.Second)
			if code := s.play(all[i:i+1], nil).ask(first).Code; i < 36 && code != 200 || i > 42 && code != 404 {
				t.Errorf("after %d segments the first draws %d", i+1, code)
			}
		}
		if len(s.files) > 3*37 {
			t.Error(len(s.files), "are kept")
		}
	})
}

// The run crosses a jump in the encoder's times, and the wrap of a transport stream's.
func TestFFmpegDecodesEachVariantWithoutComplaint(t *testing.T) {
	s := newSite(broadcast(95_429, "vvvvvvvvvvvv"), nil)
	for _, variant := range s.list("live.m3u8") {
		if pictures, packets := decode(t, s.joined(t, variant)); pictures != 12*30 || packets != 563 { // the clip ends in half a packet
			t.Errorf("%s: %d pictures and %d packets of sound", variant, pictures, packets)
		}
	}
}

func TestALayerThatWasSignedEmptyIsTheOneBelowAtEveryServer(t *testing.T) {
	all := steady(6)
	layers := media.Layers(all[5], 3)
	all[5] = must(all[5].Heading.Sign(signer, "final", [][]byte{layers[0], nil, layers[2]}))
	s := newSite(all, nil)
	if w := s.ask(s.list("2.m3u8")[5]); w.Code != 200 || !bytes.Equal(w.Body.Bytes(), s.ask(s.list("1.m3u8")[5]).Body.Bytes()) || s.ask(s.list("3.m3u8")[5]).Code != 200 {
		t.Error(w.Code)
	}
}

// An origin on an old disk, or a second with the same key, can sign other video under a number.
func TestAnAddressHasOneContentEvenIfANumberIsUsedTwice(t *testing.T) {
	a, b := newSite(broadcast(0, "vvvvvv"), nil), newSite(broadcast(0, "vvvvvp"), nil)
	if name := a.list("1.m3u8")[5]; name == b.list("1.m3u8")[5] || b.ask(name).Code != 404 {
		t.Error(name, "has two contents")
	}
}

func TestABlankIsBlack(t *testing.T) {
	cmd := exec.Command("ffmpeg", "-v", "error", "-i", "-", "-fps_mode", "passthrough", "-pix_fmt", "gray", "-f", "rawvideo", "-")
	cmd.Stdin = bytes.NewReader(must(media.Blank(7, time.Second)))
	if out, err := cmd.Output(); err != nil || !bytes.Equal(out, make([]byte, 25*320*180)) {
		t.Errorf("%d bytes of pictures are not all black: %v", len(out), err)
	}
}

// Only the origin can sign a heading, but it may be a faulty one.
func FuzzTimeline(f *testing.F) {
	f.Add([]byte{3, 3, 0, 0, 9, 2, 1, 1})
	f.Fuzz(func(t *testing.T, fields []byte) {
		var line timeline
		for b := range slices.Chunk(fields[:len(fields)/4*4], 4) {
			h := stream.Heading{Seq: uint32(b[0]), Due: time.Duration(b[0]) * time.Second, Breaks: uint32(b[3]), Run: stream.Run{Count: uint32(b[1]), Vacant: uint32(b[2])}}
			if h.Format.Segment = time.Second; h.Run.Count+h.Run.Vacant <= h.Seq {
				line.learn(h)
			}
		}
		entries := line.upTo(line.due(time.Minute), 36)
		for i := 1; i < len(entries); i++ {
			if a, b := entries[i-1], entries[i]; b.index != a.index+1 || b.seq <= a.seq || b.breaks-a.breaks > 1 {
				t.Fatalf("%+v is followed by %+v", a, b)
			}
		}
	})
}
