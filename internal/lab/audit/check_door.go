//go:build linux

package main

import (
	"encoding/json"
	"slices"
)

// turnMs is how long after its turn a viewer may have to wait for a picture.
const turnMs = 2000

// checkTurn holds a newcomer in a rush to the first turn that it was told, and as much later as the origin was away.
// Nothing else is owed to it until its first picture.
func (c *checker) checkTurn(v *node) {
	var turn int64
	first := slices.IndexFunc(v.said, func(e event) bool { return e.Kind == played && e.Layers > 0 })
	if c.expect(doorHolds, first >= 0, v.joined, "%s never had a picture", v.name); first < 0 {
		return
	}
	for _, e := range v.said[:first] {
		var line struct {
			Status struct {
				WaitMs int64 `json:"wait_ms"`
			}
		}
		if json.Unmarshal(e.Said, &line); line.Status.WaitMs > 0 && turn == 0 {
			turn = e.At + line.Status.WaitMs
		}
	}
	if picture := v.said[first].At; turn != 0 {
		c.expect(doorHolds, picture <= turn+turnMs+c.origin.absent.within(v.joined, picture), picture, "%s had its first picture %d ms after its turn", v.name, picture-turn)
		v.absent = append(v.absent, span{v.joined, picture})
	}
}
