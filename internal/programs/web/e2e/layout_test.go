//go:build browser

package e2e

import (
	"testing"

	"layermesh/internal/lab/known"
)

// Known issue screens (players): The element has no width in a flex row. With `fallback-src`, it stays on the backup after `origin --new`, and
// does not go there when the encoder dies. A replay can lose the chosen commentary, jump, or give a wrong rate or message. The dashboard can
// show a wrong error or figure around a restart, and Edit discards typed text. See journal/bugs/screens-open.md.

func TestThePlayerHasAWidthInAFlexRow(t *testing.T) {
	if known.Bug(t, "screens", `0 px wide`) {
		return
	}
	o := startOrigin(t, small, 4)
	b := open(t, o.link)
	b.until("video")
	const inARow = `{
		const row = document.body.appendChild(document.createElement("div"));
		row.attachShadow({ mode: "open" }).innerHTML = '<div style="display: flex"><layermesh-player width=640 height=360></div>';
		row.shadowRoot.querySelector("layermesh-player").offsetWidth;
	}`
	if eval[int](b, inARow) == 0 {
		t.Error("it is 0 px wide")
	}
}
