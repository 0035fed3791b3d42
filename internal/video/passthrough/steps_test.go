package passthrough

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/timed"
)

const milli = second / 1000

// jitter returns how late each picture is, by up to so many ms.
func jitter(most int64) func(int64) int64 {
	rng := rand.New(rand.NewPCG(1, 2))
	return func(int64) int64 { return rng.Int64N(most * milli) }
}

// gapsTold returns how many are told of in five minutes at 30 a second, in slots of a second. One is lost in every fifth, until so many are.
func gapsTold(late func(n int64) int64, lost int) (told int) {
	const frame = second / 30
	l, next := Ladder{renditions: []*source{{live: true, frame: frame}}}, int64(0)
	for s := range int64(300) {
		var pictures []picture
		at := slot{from: next}
		for i := range int64(30) {
			if i != 5 || s%5 != 1 || s >= int64(5*lost) {
				pictures = append(pictures, picture{shown: next, frame: frame})
			}
			n := 30*s + i + 1
			next = n*frame + late(n)
		}
		at.to = next
		told += len(timed.Gaps(timed.Append(nil, l.gapsIn(pictures, at), slog.Default())))
	}
	return told
}

func TestOnlyLostPicturesAreToldOfHoweverUnevenTheRestAre(t *testing.T) {
	// One in 151 is out of place, so that some of those begin a slot.
	oneOff := func(by int64) func(int64) int64 {
		return func(n int64) int64 { return map[bool]int64{true: by * milli}[n%151 == 75] }
	}
	for name, c := range map[string]struct {
		late    func(n int64) int64
		lost    int // one in every fifth slot, until there are so many
		doubted int // so many more may be told of
	}{
		"one is late":          {late: oneOff(22)},
		"one is early":         {late: oneOff(-30)},
		"all are uneven":       {late: jitter(28), doubted: 1},
		"some are lost":        {late: oneOff(22), lost: 50},
		"the same, and uneven": {late: jitter(8), lost: 50},
	} {
		if told := gapsTold(c.late, c.lost); told < c.lost || told > c.lost+c.doubted {
			t.Errorf("%s: %d are told of, and %d were lost", name, told, c.lost)
		}
	}
}

// Known issue feed-jitter (feed): If a sender's timestamps jitter by over half of a frame, some single pictures that it drops are in no hole.
func TestEachPictureThatIsLostAmidHeavyJitterIsToldOf(t *testing.T) {
	if known.Bug(t, "feed-jitter", `of 50 are told of`) {
		return
	}
	if told := gapsTold(jitter(22), 50); told < 50 {
		t.Errorf("%d of 50 are told of", told)
	}
}
