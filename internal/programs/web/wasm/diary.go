//go:build js && !loader

package main

import (
	"syscall/js"

	"layermesh/internal/network/diary"
	"layermesh/internal/network/node"
)

// entries returns the functions by which player/experience.js says what the viewer has seen.
func entries(d *diary.Diary) map[string]any {
	return map[string]any{
		"describe": js.FuncOf(func(_ js.Value, args []js.Value) any { d.Describe(args[0].String(), args[1].String()); return nil }),
		"note": js.FuncOf(func(_ js.Value, args []js.Value) any {
			switch length, at := seconds(args[2]), node.Now()-seconds(args[3]); args[0].String() {
			case "replayed":
				d.Replayed(length)
			case "unwatched":
				d.Unwatched(at, length)
			default:
				d.Shown(at, args[1].Int(), length)
			}
			return nil
		}),
	}
}
