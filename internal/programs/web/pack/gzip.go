package main

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/andybalholm/brotli/flate"
	"github.com/andybalholm/brotli/matchfinder"
)

const (
	// From the specification of deflate.
	window, shortestMatch, longestMatch = 1 << 15, 3, 258
	// Each block has a code of its own, and is planned so many times, each with the prices of the last plan.
	blockSize, plans = 1 << 15, 4
	// So many earlier places are tried for a match.
	tries = 256
)

// zip returns data as gzip. It looks for the cheapest way through each block, where
// the standard library takes the longest match in sight.
func zip(data []byte) []byte {
	var out bytes.Buffer
	w := matchfinder.Writer{Dest: &out, MatchFinder: new(planner), Encoder: flate.NewGZIPEncoder(), BlockSize: blockSize}
	w.Write(data) // a buffer takes anything
	w.Close()
	return out.Bytes()
}

// unzipsTo reports whether zipped is data, as gzip.
func unzipsTo(zipped, data []byte) bool {
	r, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return false
	}
	got, err := io.ReadAll(r)
	return err == nil && bytes.Equal(got, data)
}

// step is a match or, with a length of 1, a byte as it stands.
type step struct{ length, distance int }

// planner is a [matchfinder.MatchFinder].
type planner struct {
	data   []byte                      // so far
	latest map[[shortestMatch]byte]int // where each run of bytes last began, plus 1
	before []int                       // the same, as it was at each place
}

func (p *planner) Reset() { *p = planner{} }

func (p *planner) FindMatches(dst []matchfinder.Match, block []byte) []matchfinder.Match {
	choices := p.choices(block)
	var plan []step
	for range plans {
		plan = cheapest(block, choices, pricesOf(block, plan))
	}
	unmatched := 0
	for _, s := range plan {
		if unmatched++; s.length > 1 {
			dst, unmatched = append(dst, matchfinder.Match{Unmatched: unmatched - 1, Length: s.length, Distance: s.distance}), 0
		}
	}
	return append(dst, matchfinder.Match{Unmatched: unmatched})
}

// choices returns the matches at each place, each longer and further off than the one before.
func (p *planner) choices(block []byte) [][]step {
	if p.latest == nil {
		p.latest = map[[shortestMatch]byte]int{}
	}
	start, all := len(p.data), make([][]step, len(block))
	p.data, p.before = append(p.data, block...), append(p.before, make([]int, len(block))...)
	for at := start; at+shortestMatch <= len(p.data); at++ {
		rest, best := p.data[at:min(at+longestMatch, len(p.data))], shortestMatch-1
		key := [shortestMatch]byte(rest)
		p.before[at], p.latest[key] = p.latest[key], at+1
		for from, left := p.before[at]-1, tries; from >= max(at-window, 0) && left > 0 && best < len(rest); from, left = p.before[from]-1, left-1 {
			if p.data[from+best] != rest[best] {
				continue
			}
			n := 0
			for n < len(rest) && p.data[from+n] == rest[n] {
				n++
			}
			if n > best {
				all[at-start], best = append(all[at-start], step{n, at - from}), n
			}
		}
	}
	return all
}

// prices are in bits: of each byte, then each symbol for a length; and of each for a distance.
type prices struct{ symbols, distances []float64 }

// symbol returns which stands for n, and how many bits follow it, where 1<<kept symbols share each power of two.
func symbol(n, kept int) (which, extra int) {
	extra = max(bits.Len(uint(n))-kept-1, 0)
	return extra<<kept + n>>extra, extra
}

func lengthSymbol(length int) (which, extra int) {
	which, extra = symbol(length-shortestMatch, 2)
	return 256 + which, extra
}

func distanceSymbol(distance int) (which, extra int) { return symbol(distance-1, 1) }

// pricesOf returns those of a code that suits a plan. With none, all symbols cost alike.
func pricesOf(block []byte, plan []step) prices {
	p := prices{make([]float64, 256+28), make([]float64, 30)}
	for _, s := range plan {
		if s.length == 1 {
			p.symbols[block[0]]++
		} else {
			length, _ := lengthSymbol(s.length)
			distance, _ := distanceSymbol(s.distance)
			p.symbols[length]++
			p.distances[distance]++
		}
		block = block[s.length:]
	}
	for _, counts := range [][]float64{p.symbols, p.distances} {
		total := float64(len(counts))
		for _, n := range counts {
			total += n
		}
		for i, n := range counts {
			counts[i] = math.Log2(total / (n + 1))
		}
	}
	return p
}

func cheapest(block []byte, choices [][]step, p prices) (plan []step) {
	// These are of the cheapest way to each place.
	cost, last := make([]float64, len(block)+1), make([]step, len(block)+1)
	offer := func(at int, s step, price float64) {
		if to := at + s.length; last[to].length == 0 || cost[at]+price < cost[to] {
			cost[to], last[to] = cost[at]+price, s
		}
	}
	for at, b := range block {
		offer(at, step{length: 1}, p.symbols[b])
		length := shortestMatch
		for _, s := range choices[at] {
			which, extra := distanceSymbol(s.distance)
			for far := p.distances[which] + float64(extra); length <= s.length; length++ {
				which, extra := lengthSymbol(length)
				offer(at, step{length, s.distance}, far+p.symbols[which]+float64(extra))
			}
		}
	}
	for at := len(block); at > 0; at -= last[at].length {
		plan = append(plan, last[at])
	}
	slices.Reverse(plan)
	return plan
}
