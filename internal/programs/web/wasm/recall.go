//go:build js && !loader

package main

import (
	"sync"
	"syscall/js"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/viewer"
)

// recallers returns the functions by which player/rewind.js gets older video.
func recallers(r *viewer.Recaller) map[string]any {
	return map[string]any{
		"reach": errand(func(stop <-chan struct{}, _ []js.Value) (any, error) {
			reach, err := r.Reach(stop)
			return map[string]any{"first": reach.First, "last": reach.Last, "length": reach.Segment.Seconds()}, err
		}),
		"segment": errand(func(stop <-chan struct{}, args []js.Value) (any, error) {
			seq, last := uint32(args[0].Int()), stream.Playhead{Seq: uint32(args[3].Int()), Decoded: stream.Layers(0).With(args[4].Int())}
			found, err := r.Segment(stop, seq, viewer.Wish{Layers: args[1].Int(), Kbps: args[2].Int()}, last)
			segment := describe(seq, found.Segment, found.Layers)
			segment["held"] = found.Held
			return segment, err
		}),
		"sound": errand(func(stop <-chan struct{}, args []js.Value) (any, error) {
			annex, err := r.Sound(stop, uint32(args[0].Int()), args[1].String())
			if len(annex) == 0 {
				return nil, err
			}
			return toJS(annex[len(annex)-1]), nil
		}),
	}
}

// errand makes a function that returns a way to give up. Its first argument is later called
// with the result, or null if there is no such thing, or false if there are only wrong copies, or undefined if it could not be had.
func errand(run func(stop <-chan struct{}, args []js.Value) (any, error)) js.Func {
	return js.FuncOf(func(_ js.Value, args []js.Value) any {
		stop := make(chan struct{})
		once := sync.OnceFunc(func() { close(stop) })
		giveUp := js.FuncOf(func(js.Value, []js.Value) any { once(); return nil })
		go func() {
			result, err := run(stop, args[1:])
			if err == viewer.ErrGone {
				result = nil
			} else if err == viewer.ErrDamaged {
				result = false
			} else if err != nil {
				result = js.Undefined()
			}
			args[0].Invoke(result)
			giveUp.Release()
		}()
		return giveUp
	})
}
