//go:build browser

package e2e

import (
	"testing"

	"github.com/chromedp/chromedp"
)

// secretivePhone says nothing of its network. When it moves, the connections that it has fall silent, and for a moment no other opens.
const secretivePhone = `
	delete Navigator.prototype.connection;
	const lanes = [], create = RTCPeerConnection.prototype.createDataChannel;
	let away = false;
	const deafen = (lane) => (lane.onmessage = null, lane.send = () => {});
	RTCPeerConnection.prototype.createDataChannel = function (...options) {
		if (away) throw new Error("no network");
		return lanes[lanes.push(create.apply(this, options)) - 1];
	};
	window.move = () => (lanes.forEach(deafen), away = true, setTimeout(() => (away = false), 500));`

func TestAPhoneThatDoesNotNameItsNetworkStopsSharingWhenItMoves(t *testing.T) {
	t.Parallel()
	o, b := startNeedyBroadcast(t), newVisitor(t)
	b.before(secretivePhone)
	b.do(chromedp.EmulateViewport(360, 640, chromedp.EmulateMobile, chromedp.EmulateTouch), chromedp.Navigate(o.link.String()))
	for range 2 {
		b.watch(1)
		eval[any](b, "agree.click()")
		b.watch(3)
		b.until("player.uploadLimit == 25 || (agree.click(), false)") // a machine that stalls loses its connections too
		eval[any](b, "move()")
		b.until(`player.uploadLimit === 0 && notice.textContent.includes("mobile data")`)
	}
	wantNothingServed(b, o, "player")
}
