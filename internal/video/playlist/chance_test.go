package playlist_test

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/lab/bubble"
)

// unlucky is a ladder on two servers that number it apart, with sessions. Up to half of all answers are faulty, and each server has outages.
func unlucky(seed uint64) stream {
	plan := rand.New(rand.NewPCG(seed, 0))
	share, lasts, dated := plan.Float64()/2, 4+plan.IntN(20), plan.IntN(2) == 0
	offsets := map[bool]uint64{true: 100, false: 100 + uint64(plan.IntN(3)*plan.IntN(30))}
	outages := map[bool]int{true: 5 + plan.IntN(20), false: 5 + plan.IntN(20)}
	return stream{serve: func(r request) any {
		var opened int
		fmt.Sscan(r.URL.RawQuery, &opened)
		l := listing{offset: offsets[r.isUnder("a")], dated: dated, lines: named(fmt.Sprintf("s%d_#.ts?%[1]d", opened))}
		good, _ := r.usual().(string)
		switch outage := outages[r.isUnder("a")]; {
		case r.isMaster():
			good = master(fmt.Sprint("BANDWIDTH=1 a/v/list.m3u8?", r.second), fmt.Sprint("BANDWIDTH=1 b/v/list.m3u8?", r.second))
		case r.second > opened+lasts:
			return 403
		case r.during(outage, outage+4):
			return 502
		case r.isList():
			good = r.list(l)
		}
		dice := rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE(fmt.Append(nil, r.URL.Path, r.nth)))))
		if !r.during(2, total-head) || dice.Float64() > share {
			return good
		}
		l.made = max(r.made()-dice.IntN(5), 1)
		all := []any{404, 500, "", "<html>", half(good + " "), reply{body: good[:len(good)/2], broken: true}, reply{status: 429, headers: []string{"Retry-After", "1"}}, when(r.isList(), r.list(l))}
		if dice.IntN(30) == 0 {
			return hang{}
		}
		return all[dice.IntN(len(all)-map[bool]int{false: 1}[r.isList()])]
	}}
}

func TestUnderRandomFaultsNothingComesTwiceAndNothingIsLostInSilence(t *testing.T) {
	reported := regexp.MustCompile("left out|expired|cut short|may be lost")
	for seed := range uint64(60) {
		for name, mode := range modes {
			t.Run(fmt.Sprint(seed, " ", name), func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					s := &site{stream: unlucky(seed)}
					err := s.play(t, mode)
					numbers := make([]int, len(s.out["seen"]))
					for i, words := range s.out["seen"] {
						fmt.Sscanf(words, "v %d", &numbers[i])
					}
					runs, log := s.runs("seen"), s.log.String()
					inOrder := slices.IsSorted(numbers) && len(slices.Compact(slices.Clone(numbers))) == len(numbers)
					if err != nil || !inOrder || !strings.HasSuffix(runs, "-35") || runs != "v 3-35" && !reported.MatchString(log) {
						t.Errorf("it gave %s (%v), and said:\n%s", runs, err, log)
					}
				})
			})
		}
	}
}
