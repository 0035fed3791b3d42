//go:build js

package main

import (
	"errors"
	"syscall/js"

	"layermesh/internal/network/ticket"
)

// fromPage returns a source that asks the page, which knows the viewer's cookies. The address is the link's.
func fromPage(address string) ticket.Source {
	return func(r ticket.Request) (token string, err error) {
		answered := make(chan struct{})
		done := js.FuncOf(func(_ js.Value, args []js.Value) any {
			if token = args[0].String(); len(args) > 1 {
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
