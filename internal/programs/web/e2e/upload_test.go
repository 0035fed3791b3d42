//go:build browser

package e2e

import "testing"

func TestASitesRefusalHoldsThoughItIsTheAnswerThatItGaveBefore(t *testing.T) {
	t.Parallel()
	b := overhear(t, startOrigin(t, small, 2).link.String(), refusesToShare)
	b.until("player?.stats")
	eval[any](b, `player.sharing = "off"; player.shadowRoot.getElementById("reconsider").click(); agree.click()`)
	b.insist("player.uploadLimit > 0", `(player.sharing = "off") && player.uploadLimit === 0`)
}

func TestAPageThatIsPausedBeforeAMatchRests(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 2)
	o.match("schedule", "Final", "--in", "90m")
	o.playClip()
	b := overhear(t, o.link.String(), refusesToShare)
	b.until(`player?.state == "off_air"`)
	eval[any](b, "player.pause()")
	b.until(`document.body.dataset.reason == "resting"`)
	o.match("start")
	eval[any](b, "player.play(), 0")
	b.until("player.stats.played > 0")
}

func TestAPageAtTheBareAddressFollowsItToTheNextBroadcast(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "PAGE=", "DELAY_MS=3000")
	held := o.playClip()
	b := overhear(t, o.link.Trackers[0])
	o.addNativeViewers(2)
	b.until("player?.stats?.parents > 1")
	held.Store(true)
	o.kill()
	o.args = append(o.args, "--new", "--name", "second")
	o.start()
	o.playClip()
	b.until(`player.name == "second" && player.stats?.played > 0`)
}

// The page is handed each segment too late, as it is when its thread is too busy.
func TestATabThatCannotShowWhatItHasSharesLess(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 2)
	o.playClip()
	b := open(t, o.link)
	b.until("player?.stats")
	eval[any](b, `window.limits = [];
		const { set } = Object.getOwnPropertyDescriptor(Object.prototype, "layermeshHost");
		Object.defineProperty(Object.prototype, "layermeshHost", { set(host) {
			const { joined, play } = host;
			host.joined = (peer) => joined({ ...peer, setUpload: (limit) => (limits.push(limit / 125000), peer.setUpload(limit)) });
			host.play = (segment) => play({ ...segment, left: segment.left - (window.busy ?? 0) });
			set.call(this, host);
		} });
		player.load()`)
	b.until("limits.length && player.stats?.played > 0")
	eval[any](b, "window.busy = 10")
	b.until("limits.at(-1) == 3")
	eval[any](b, "window.busy = 0; window.before = player.stats.played")
	b.until("player.stats.played > before + 2")
}
