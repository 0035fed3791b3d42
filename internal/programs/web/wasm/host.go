//go:build js

// Wasm is the peer that runs in the player page. It is the native viewer's
// code, with the page supplying the network and the screen through the object
// that player/core.js gives it as the global layermeshHost.
//
// With the tag loader, it is the peer that player/loader runs for other players.
package main

import (
	"syscall/js"
	"time"
)

var host = js.Global().Get("layermeshHost")

var uint8Array = js.Global().Get("Uint8Array")

func toJS(b []byte) js.Value {
	array := uint8Array.New(len(b))
	js.CopyBytesToJS(array, b)
	return array
}

func milliseconds(v js.Value) time.Duration { return time.Duration(v.Float()*1000) * time.Microsecond }

func fromJS(array js.Value) []byte {
	b := make([]byte, array.Length())
	js.CopyBytesToGo(b, array)
	return b
}
