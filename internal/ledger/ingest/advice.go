package ingest

import (
	"fmt"
	"net/http"

	"layermesh/internal/core/ladder"
)

// The advice is in a header so that refusals carry it too. A standby gets nothing else.
const adviceHeader = "Layermesh-Advice"

func (h *Handler) advise(header http.Header) {
	if h.Advice == nil {
		return
	}
	if r, follows := h.Advice(); follows {
		header.Set(adviceHeader, fmt.Sprintf("%d,%d,%d", r.Base, r.Middle, r.Top))
	}
}

// heed keeps the advice in an answer. One that has none, such as a proxy's, changes nothing.
func (c *Client) heed(header http.Header) {
	if kbps := split(header.Get(adviceHeader)); len(kbps) == 3 && kbps[0] > 0 && kbps[2] > 0 {
		c.advice.Store(&ladder.Rates{Base: kbps[0], Middle: kbps[1], Top: kbps[2]})
	}
}

// Advice returns the rates that the origin last asked for, if it has asked for any. Any goroutine may call it.
func (c *Client) Advice() (ladder.Rates, bool) {
	if r := c.advice.Load(); r != nil {
		return *r, true
	}
	return ladder.Rates{}, false
}
