//go:build browser

package e2e

import (
	"hash/fnv"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media/mediatest"
)

func TestAFeedOverSRTPlaysInEightBrowsersFromTwoCopies(t *testing.T) {
	o := startOrigin(t, []int{120, 80, 80, 100, 120}, 2)
	srt := mediatest.FreeAddress(t, "srt")
	o.encode("--listen", srt, "--size", "320x176", "--sound-kbps", "32")
	go mediatest.Send(t.Context(), srt)

	var tabs []tab
	for range 8 {
		tabs = append(tabs, open(t, o.link))
	}
	for _, b := range tabs {
		b.await("eight seconds of pictures and sound", func(v view) bool { return v.Time > 8 && v.Frames > 8*20 && v.SoundBytes > 8*3000 })
	}
	var fromOrigin, fromPeers int
	for _, b := range tabs {
		v := b.look()
		t.Logf("layers %v, %d stalls, %+v", v.Layers, v.Stalls, v.Stats)
		fromOrigin, fromPeers = fromOrigin+v.Stats.FromOrigin, fromPeers+v.Stats.FromPeers
	}
	if t.Logf("%d%% of bytes came from browsers", 100*fromPeers/(fromPeers+fromOrigin)); fromPeers <= fromOrigin {
		t.Error("that is not most of them")
	}
}

// limitDownload makes Chromium itself hold back and drop packets. 0 lifts the limit.
func (b tab) limitDownload(kbps float64) {
	must(chromedp.Call(b.ctx, network.Enable, network.EnableParams{}))
	must(chromedp.Call(b.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*network.Conditions{{DownloadThroughput: kbps * 125, Latency: 10, PacketQueueLength: 30}},
	}))
}

func TestABrowserWhoseDownloadIsCutDropsLayersAndClimbsBack(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	b := newLoneTab(t).agreed()
	b.limitDownload(0) // a socket can be limited later only if it was made under a rule
	b.do(chromedp.Navigate(o.link.String()))
	b.await("full quality", func(v view) bool { return v.lately(1, 3, 3) })

	b.limitDownload(450)
	b.await("base quality", func(v view) bool { return v.lately(3, 1, 1) })
	b.photograph("cut")
	b.limitDownload(0)
	b.await("full quality again", func(v view) bool { return v.lately(2, 3, 3) })
	v := b.watch(1)
	if t.Logf("layers %v, %d stalls", v.Layers, v.Stalls); slices.Contains(v.Layers, 0) {
		t.Error("a segment was skipped")
	}
}

func TestClosingItsParentsDoesNotStallABrowser(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 2)
	o.playClip()
	parents := []tab{open(t, o.link), open(t, o.link), open(t, o.link)}
	parents[2].watch(1)
	b := open(t, o.link)
	b.watch(1)
	before := b.await("video from other browsers", func(v view) bool { return v.Stats.FromPeers > v.Stats.FromOrigin })

	for _, parent := range parents {
		parent.close()
	}
	v := b.watch(8) // more than was already on its way
	if t.Logf("layers %v, %d stalls", v.Layers, v.Stalls); slices.Contains(v.Layers[len(before.Layers):], 0) {
		t.Error("a segment was skipped")
	}
}

func TestABrowserResumesAfterTheOriginRestarts(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	b := open(t, o.link)
	b.watch(1)

	o.kill()
	killed := b.look()
	// One that hears nobody at all does not guess at skips. It plays what it has, and says that it must wait.
	stopped := b.await("the picture to stop", func(v view) bool {
		return v.lately(1, 0, 0) || v.State == "off_air" || v.State == "queued" && v.Stalls > killed.Stalls
	})
	o.start()
	b.await("the picture to return", func(v view) bool {
		playing := v.State == "playing" || v.State == "base_only"
		return playing && v.Frames > stopped.Frames && len(v.Layers) >= len(stopped.Layers)+2 && v.lately(2, 1, 3)
	})
	v := b.watch(2)
	if t.Logf("layers %v, %.2f s in hand", v.Layers, v.Ahead); v.Ahead > mostInHand {
		t.Error("it has drifted from live")
	}
	wantOnlyTheClip(t, v)
}

func TestABrowserPlaysNothingFromAPeerThatCorruptsBlocks(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 3)
	o.playClip()
	stack := must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
	defer stack.Close()
	var spoiled, spared atomic.Int32
	defer viewer.Join(vandal{stack, &spoiled, &spared}, o.link, peer.Config{Upload: 10e6}, unseen{}).Leave()

	b := open(t, o.link)
	b.await("spoiled blocks", func(view) bool { return spoiled.Load() > 0 })
	v := b.watch(6) // by when their segment has been played
	if wantOnlyTheClip(t, v); v.Stats.FromPeers > int(spared.Load()) {
		t.Errorf("%d bytes were accepted from the vandal, which spared only %d", v.Stats.FromPeers, spared.Load())
	}
}

// wantOnlyTheClip checks every byte that was handed to the <video>.
func wantOnlyTheClip(t *testing.T, v view) {
	genuine := map[uint32]bool{}
	for n := range clip.Seconds {
		for j := range small {
			layers, hash := clip.Segment(n, small), fnv.New32a()
			hash.Write(layers[0])
			hash.Write(layers[j])
			genuine[hash.Sum32()] = true
		}
	}
	for i, sum := range v.Sums {
		if !genuine[sum] {
			t.Errorf("segment %d is not the broadcaster's", i)
		}
	}
}

// vandal is a network that flips a bit in each block of video that is sent. It
// counts those blocks, and the bytes of any that it spares.
type vandal struct {
	transport.Stack
	spoiled, spared *atomic.Int32
}

func (v vandal) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	return vandalConn{v.Stack.Connect(offer, ev), v.spoiled, v.spared}
}

type vandalConn struct {
	transport.Conn
	spoiled, spared *atomic.Int32
}

func (c vandalConn) Send(lane transport.Lane, msg []byte) {
	const longerThanAManifest = 2000
	if len(msg) > longerThanAManifest {
		msg[100] ^= 1
		c.spoiled.Add(1)
	} else if lane == transport.Bulk {
		c.spared.Add(int32(len(msg)))
	}
	c.Conn.Send(lane, msg)
}

type unseen struct{}

func (unseen) Play(mesh.Time, peer.Play)       {}
func (unseen) Status(mesh.Time, status.Reason) {}
