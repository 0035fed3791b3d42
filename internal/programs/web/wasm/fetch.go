//go:build js

package main

import (
	"syscall/js"

	"layermesh/internal/network/transport"
)

// requestBytes is about what a browser's headers come to.
const requestBytes = 500

// Fetch implements [transport.Stack] with player/fetch.js.
func (s stack) Fetch(url, byteRange string, limit int, done func(transport.Reply)) (cancel func()) {
	s.meter.sent(len(url) + requestBytes)
	var ended js.Func
	ended = js.FuncOf(func(_ js.Value, args []js.Value) any {
		ended.Release()
		reply := transport.Reply{Status: args[0].Int(), Body: make([]byte, args[1].Length())}
		s.meter.receivedOnSocket(js.CopyBytesToGo(reply.Body, args[1]))
		done(reply)
		return nil
	})
	abort := host.Call("fetch", url, limit, ended, byteRange)
	return func() { abort.Invoke() }
}
