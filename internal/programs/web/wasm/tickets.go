//go:build js

package main

import (
	"errors"
	"syscall/js"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
)

// fromPage returns a source that asks the page, which knows the viewer's cookies. The address is the link's.
func fromPage(address string) ticket.Source {
	return func(r ticket.Request) (token string, err error) {
		answered := make(chan struct{})
		done := js.FuncOf(func(_ js.Value, args []js.Value) any {
			if token = args[0].String(); len(args) > 2 && args[2].Truthy() {
				err = ticket.Refusal(args[1].String())
			} else if len(args) > 1 {
				err = errors.New(args[1].String())
			}
			close(answered)
			return nil
		})
		defer done.Release()
		host.Call("ticket", map[string]any{"broadcast": r.Broadcast, "key": ticket.KeyText(r.Key)}, address, done)
		<-answered
		return token, err
	}
}

// forTelevision returns a function that says why an answer of the site's must not be put in the link's HLS address,
// or else "". The link's writer chose both where to ask and where the answer would go.
func forTelevision(link streamlink.Link) js.Func {
	return js.FuncOf(func(_ js.Value, args []js.Value) any {
		if link.HLS() != "" && !link.HLSIsVouchedFor() { // any other address is from the signed list
			return "This link's address for televisions is not the broadcaster's own. Ask the broadcaster for the link again."
		}
		if _, _, err := ticket.RuleOf(link).CheckBearer(args[0].String()); err != nil {
			return "The broadcaster's site gave no token for a television: " + err.Error() + "."
		}
		return ""
	})
}
