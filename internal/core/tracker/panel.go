package tracker

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// panelSize is the most viewers that report regularly. It puts the audience within
	// 5% nineteen times in twenty, and makes it unlikely that 1% of liars hold 2% of the seats.
	panelSize = 2000
	// A small host keeps fewer, down to leastPanel, which puts it within 15%.
	leastPanel = 200
	// reportEvery leaves time to hear from them all, a little late, in ten seconds.
	reportEvery = 7 * time.Second
	// ranksPerHalving is how finely the panel can be sized: to within a sixth.
	ranksPerHalving = 4
)

// panel is the rule for who reports to the census: the viewers whose rank reaches the cutoff.
// A rank is a keyed hash of an address. So every tracker with the key makes the same choice,
// before a restart and after, and nothing that a viewer says can improve its chance.
type panel wire.Panel

// lot is one viewer's draw.
type lot struct {
	rank  int
	phase time.Duration // which spreads the reports over reportEvery
	alias uint64        // which does not give its address away
}

func (p *panel) hash(x uint64) [sha256.Size]byte {
	var text [len(p.Key) + 8]byte
	binary.BigEndian.PutUint64(text[copy(text[:], p.Key[:]):], x)
	return sha256.Sum256(text[:])
}

// disguise returns a name for a source that is the same at every tracker, and does not give its address away.
func (p *panel) disguise(source mesh.Source) uint32 {
	hash := p.hash(uint64(source))
	return binary.BigEndian.Uint32(hash[16:])
}

func (p *panel) draw(addr mesh.Addr) lot {
	hash := p.hash(uint64(addr))
	uniform := (float64(binary.BigEndian.Uint32(hash[:])) + 1) / (1 << 32)
	return lot{
		rank:  min(int(-ranksPerHalving*math.Log2(uniform)), wire.Ranks-1),
		phase: time.Duration(binary.BigEndian.Uint64(hash[8:]) % uint64(reportEvery)),
		alias: binary.BigEndian.Uint64(hash[24:]),
	}
}

func (p *panel) includes(t lot) bool { return t.rank >= p.Cutoff }

// share returns the part of any audience that has at least the given rank.
func share(rank int) float64 { return math.Exp2(-float64(rank) / ranksPerHalving) }

// period numbers the spans of reportEvery, in each of which the viewer owes one report.
func (t lot) period(now mesh.Time) int64 { return int64((now + t.phase) / reportEvery) }

// untilNextPeriod returns the wait in whole seconds, rounded up.
func (t lot) untilNextPeriod(now mesh.Time) time.Duration {
	return (reportEvery - (now+t.phase)%reportEvery + time.Second - 1).Truncate(time.Second)
}
