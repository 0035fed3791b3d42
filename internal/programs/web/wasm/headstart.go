//go:build js && !loader

package main

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/network/node"
	"layermesh/internal/network/viewer"
)

// HeadStart implements [viewer.Forerunner], with what player/early.js and player/prelude.js have done.
func (stack) HeadStart() (h viewer.HeadStart) {
	if seed := host.Get("seed"); seed.Truthy() {
		h.Seed = fromJS(seed)
	}
	// The page reads its own clock between these two times.
	before, played, after := node.Now(), host.Call("prelude"), node.Now()
	if !played.Truthy() {
		return h
	}
	h.Video = &peer.HeadStart{Next: uint32(played.Get("next").Int()), Download: host.Get("download").Float()}
	if r := played.Get("reading"); r.Truthy() {
		h.Video.Relay, h.Video.Tracker = r.Get("server").String(), mesh.Tracker(host.Get("tracker").Int())
		now := milliseconds(played.Get("now"))
		h.Video.Sent, h.Video.Answered = before-now+milliseconds(r.Get("sent")), after-now+milliseconds(r.Get("answered"))
		h.Video.Clock, h.Video.Earliest, h.Video.Latest = uint32(r.Get("clock").Int()), milliseconds(r.Get("earliest")), milliseconds(r.Get("latest"))
	}
	for i := range played.Get("fetched").Length() {
		f := played.Get("fetched").Index(i)
		r := cdn.Request{Source: played.Get("source").String(), Object: cdn.Object{Kind: cdn.Manifest, Seq: uint32(f.Get("seq").Int())}}
		h.Video.Fetched = append(h.Video.Fetched, peer.Fetched{Request: r, Body: fromJS(f.Get("raw"))})
		if r.Kind, r.Index = cdn.Layer, 1; f.Get("base").Truthy() {
			h.Video.Fetched = append(h.Video.Fetched, peer.Fetched{Request: r, Body: fromJS(f.Get("base"))})
		}
	}
	return h
}
