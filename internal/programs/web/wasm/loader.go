//go:build js && loader

package main

import (
	"syscall/js"

	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/files"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/tracks"
	"layermesh/internal/network/viewer"
)

// player/types/loader.d.ts describes what this gives the page.
func main() {
	link, err := streamlink.Parse(host.Get("link").String())
	if err != nil {
		host.Call("badLink", err.Error())
		return
	}
	var list tracks.List
	host.Call("joined", map[string]any{
		"open": js.FuncOf(func(_ js.Value, args []js.Value) any {
			its, err := streamlink.Parse(args[0].String())
			if err != nil {
				return err.Error()
			}
			opened, err := tracks.Open(its.Stream, fromJS(args[1]))
			if err != nil {
				return err.Error()
			}
			if opened.Edition >= list.Edition || its.Stream.Tag() != link.Stream.Tag() {
				link, list = its, opened
			}
			return head(opened.Head)
		}),
		"find":  js.FuncOf(func(_ js.Value, args []js.Value) any { return find(list, args[0].String(), int64(args[1].Float())) }),
		"join":  js.FuncOf(func(_ js.Value, args []js.Value) any { return join(args[0].String(), args[1].Float(), events{args[2]}) }),
		"leave": js.FuncOf(func(js.Value, []js.Value) any { return nil }), // each swarm has been left
	})
	select {}
}

func head(h tracks.Head) map[string]any {
	return map[string]any{"rollout": h.Rollout, "edition": float64(h.Edition), "again": h.Again.Milliseconds(), "note": h.Note}
}

func find(list tracks.List, url string, offset int64) any {
	t, name, found := list.Find(url, offset)
	if !found {
		return nil
	}
	return map[string]any{"track": t.Name, "link": t.Link.String(), "name": name, "parts": t.Parts(), "segment": t.Segment.Milliseconds()}
}

func join(text string, upload float64, page events) map[string]any {
	link, _ := streamlink.Parse(text) // it was written by find
	stack := newStack(link.ICE)
	v := viewer.JoinForFiles(stack, link, peer.Config{Upload: upload, Meter: stack.meter.read, Unshaped: true, Posted: page.posted}, page)
	v.KeepTicket(ticket.RuleOf(link), fromPage(link.TicketURL))

	// Go keeps a function, and all that it refers to, until it is released. A viewer may go through many swarms.
	swarm := map[string]any{}
	offer := func(name string, f func(args []js.Value) any) {
		swarm[name] = js.FuncOf(func(_ js.Value, args []js.Value) any { return f(args) })
	}
	offer("want", func(args []js.Value) any { v.Want(args[0].String(), milliseconds(args[1])); return nil })
	offer("unwant", func(args []js.Value) any { v.Unwant(args[0].String()); return nil })
	offer("answer", func(args []js.Value) any {
		stack.meter.sent(requestBytes)
		stack.meter.receivedOnSocket(args[2].Length())
		v.Answer(args[0].Int(), outcomeOf(args[1].Int()), args[3].String(), fromJS(args[2]))
		return nil
	})
	offer("setUpload", func(args []js.Value) any { v.SetUpload(args[0].Float()); return nil })
	offer("stats", func([]js.Value) any {
		s := v.Stats()
		return map[string]any{
			"fromPeers": s.FromPeers, "fromOrigin": s.FromOrigin, "served": s.ServedBytes, "sent": s.SentBytes, "parents": s.Parents, "children": s.Children,
			"download": s.Download / 1000, "leastUpload": s.LeastUpload, "refused": v.Ticket().State == ticket.Lacking,
		}
	})
	offer("leave", func([]js.Value) any {
		v.Leave()
		for _, f := range swarm {
			f.(js.Func).Release()
		}
		return nil
	})
	return swarm
}

func outcomeOf(status int) files.Outcome {
	switch status {
	case 206:
		return files.Partial
	case 200:
		return files.Entire
	}
	return files.Failed
}

var verdicts = [...]string{
	files.Whole: "whole", files.NotCarried: "not_carried", files.Unanswered: "unanswered", files.Differs: "differs", files.NoRanges: "no_ranges",
}

// events implements [viewer.Loader] with player/loader/swarm.js.
type events struct{ page js.Value }

func (e events) Get(id int, name string, from, to int, last bool) {
	e.page.Call("get", id, name, from, to, last)
}

func (e events) Cancel(id int) { e.page.Call("cancel", id) }

func (e events) Done(name string, verdict files.Verdict, file []byte, fromMesh int) {
	e.page.Call("done", name, verdicts[verdict], toJS(file), fromMesh)
}

func (e events) posted(b stream.Bulletin) {
	if b.Topic == stream.Tracks {
		e.page.Call("posted", head(tracks.DecodeHead(b.Body)))
	}
}
