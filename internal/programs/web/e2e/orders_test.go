//go:build browser

package e2e

import (
	"fmt"
	"net/http/httptest"
	"net/url"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
)

// tapDesk keeps the dashboard's orders, and the matches that it last heard of. While it is deaf, it hears the same again.
const tapDesk = `window.orders = []; {
	const { fetch } = window;
	let state;
	window.fetch = async (address, options) => {
		if (options?.body) orders.push(JSON.parse(options.body));
		if (!address.pathname?.endsWith("/state")) return fetch(address, options);
		const fresh = await (await fetch(address, options)).json();
		if (!window.deaf) window.listed = (state = fresh).programme.matches;
		return Response.json(state);
	};
}; 0`

// editingDesk returns a dashboard whose operator has pressed Edit on a match, and a time that is later than its start.
func editingDesk(t *testing.T) (o *origin, desk tab, later string) {
	t.Parallel()
	o = startOrigin(t, small, 4)
	at := time.Now().UTC().Truncate(time.Minute).Add(time.Hour + 17*time.Second)
	o.match("schedule", "Semi", "--at", at.Format(time.RFC3339))
	desk = openDashboard(t, o)
	eval[any](desk, tapDesk)
	desk.until("window.listed?.length")
	desk.order("Edit", "Semi")
	return o, desk, at.Add(3 * time.Hour).Format(time.RFC3339)
}

func TestARenameOnTheDashboardLeavesTheStartAlone(t *testing.T) {
	o, desk, later := editingDesk(t)
	o.match("change", "1", "--at", later)
	eval[any](desk, `title.value = "Final"; submit.click()`)
	desk.until(`listed[0].title == "Final" && discard.hidden`)
	desk.insist(fmt.Sprintf("listed[0].planned == %q", later))

	desk.order("Edit", "Final")
	o.match("start", "1")
	eval[any](desk, `title.value = "Replay"; submit.click()`)
	desk.until(`listed[0].title == "Replay" && refusal.textContent == "Saved “Replay”."`)
}

func TestAnEditOnTheDashboardReplacesNoNewerOrderUnseen(t *testing.T) {
	o, desk, _ := editingDesk(t)
	eval[any](desk, "deaf = true")
	o.match("change", "1", "--title", "Theirs")
	eval[any](desk, `title.value = "Mine"; submit.click()`)
	desk.until(`refusal.textContent.startsWith("Match 1 has been changed")`)
	eval[any](desk, "deaf = false")
	desk.until(`listed[0].title == "Theirs" && document.querySelector("#matches").textContent.includes("TheirsMatch 1")`)
	eval[any](desk, "submit.click()")
	desk.insist(`refusal.textContent.includes("“Theirs”") && orders.length == 1 && refusal.getBoundingClientRect().bottom <= innerHeight + 1`)
	desk.photograph("dashboard-changed-meanwhile")
	eval[any](desk, `submit.click(); refusal.querySelector("button").dispatchEvent(new MouseEvent("click", { detail: 2 }))`)
	desk.insist(`refusal.textContent.includes("“Theirs”") && orders.length == 1`)
	eval[any](desk, `refusal.querySelector("button").click()`)
	desk.until(`listed[0].title == "Mine" && discard.hidden`)

	desk.order("Edit", "Mine")
	eval[any](desk, `planned.value = "2001-01-01T00:00"; submit.click()`)
	desk.until(`refusal.textContent.includes("has passed")`)
	desk.insist(`(discard.click(), !refusal.textContent)`)
}

func TestAnEditOnTheDashboardCanRestoreWhatAnotherHasChanged(t *testing.T) {
	o, desk, _ := editingDesk(t)
	o.match("change", "1", "--title", "Theirs")
	desk.until(`listed[0].title == "Theirs" && document.querySelector("#matches").textContent.includes("Theirs")`)
	eval[any](desk, `title.value = "Mine"; submit.click(); title.value = "Semi"; submit.click()`)
	desk.until(`listed[0].title == "Semi" && refusal.textContent == "Saved “Semi”."`)
}

func TestEachOrderToAFrozenOriginGetsAnAnswer(t *testing.T) {
	o, desk, _ := editingDesk(t)
	must(0, o.cmd.Process.Signal(syscall.SIGSTOP))
	desk.untilVerdict("bad", "not answering")
	desk.order("Start", "Semi")
	desk.order("Start", "Semi")
	desk.order("Cancel", "Semi")
	desk.insist(`orders.map((o) => o.action) == "start,cancel"`, `refusal.textContent.includes("Waiting")`)
	desk.until(`refusal.textContent.match(/did not answer/g)?.length == 2`)
	desk.insist(`orders.every((o) => Date.parse(o.expires) < Date.now())`)
}

func TestTheDashboardOffersToStartOrEndAMatchThatIsHeld(t *testing.T) {
	t.Parallel()
	d := dashboard.New()
	held := programme.Programme{Count: 1, Matches: []programme.Match{{ID: 1, Title: "Final", State: programme.Live, Start: time.Second}}}.Hold()
	d.Record(dashboard.Snapshot{At: time.Second, Status: dashboard.NoFeed, Programme: &held})
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	open(t, must(url.Parse(server.URL))).until(`/^Held.*EndStart$/.test(document.querySelector("#matches").textContent)`)
}
