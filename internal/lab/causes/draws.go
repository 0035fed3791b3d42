package causes

// The scenarios of the cause "mixed", which come from the fault explorer.

import (
	"fmt"

	"layermesh/internal/lab/explore"
	"layermesh/internal/lab/scenario"
)

const (
	// explored names the scenario whose every seed is another of the explorer's draws.
	explored      = "mixed/explorer"
	exploredSeeds = 100
	exploredBug   = "K15"
)

// onceBroken are draws that once broke a promise, each with the bug by which it still does on some seeds, if any.
var onceBroken = map[int64]string{
	122:     "",          // a slow audience let out of the queue, some into a poor corner
	292:     exploredBug, // uplinks choked just after an outage
	441:     "",          // an uplink cut to 18 kbit/s while the origin is away
	443:     "",          // a backlog of every layer at a small origin
	869:     "",          // the fastest half vanishes, with a short delay
	1175:    exploredBug, // liars who vouch for each other at a small origin
	1919:    "",          // a choked viewer who dials its own children
	10124:   "",          // one who arrives four seconds before an outage ends
	1000047: "",          // viewers who share nothing, with too few parents to be had
	1000100: exploredBug, // one who shares nothing, and leaves after waiting in a full mesh
	1000132: "",          // one who shares nothing, in and out of the queue for a minute
	1000501: "",          // newcomers who share nothing, and soon leave
	1000831: "",          // one who is queued behind parents too poor to be believed
	1001470: "",          // one who is queued, and has been served only by a liar
	3001642: exploredBug, // a crowd at a small origin
	5100325: exploredBug, // an uplink that is cut as the origin returns
	6200032: "",          // an origin that crashes twice
}

func draws() Set {
	fresh := func(seed int64) *scenario.Scenario { return explore.Draw(explore.FirstLopsided - 1 + seed) }
	set := Set{{Name: explored, FirstSeed: 1, Seeds: exploredSeeds, Bug: exploredBug, draw: fresh}}
	for number, bug := range onceBroken {
		s := explore.Draw(number)
		again := func(seed int64) *scenario.Scenario { return reseed(*s)(number - 1 + seed) }
		set = append(set, Scenario{Name: fmt.Sprint("mixed/", number), FirstSeed: 1, Seeds: fewestSeeds, Bug: bug, draw: again})
	}
	return set
}

// drawn reports whether the scenario is the explorer's, which also draws what nothing could serve.
func (s Scenario) drawn() bool { return s.Cause() == "mixed" }

// replayDraw returns the commands that make one run of such a scenario again.
func (s Scenario) replayDraw(seed int64) string {
	if s.Name == explored {
		return fmt.Sprint("layermesh explore --seed ", s.draw(seed).Seed)
	}
	return fmt.Sprintf("layermesh explore --seed %d --out draw; layermesh sim draw/scenario.toml --seed %d", s.draw(1).Seed, s.draw(seed).Seed)
}
