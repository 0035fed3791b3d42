package budget

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

// settle has each share claim until nothing changes.
func settle(shares []*Share, demands ...float64) (held []float64) {
	for range 3 {
		held = nil
		for i, s := range shares {
			held = append(held, s.Claim(demands[i]))
		}
	}
	return held
}

func TestEachIsSureOfItsPartAndMayBorrowTheRest(t *testing.T) {
	for _, c := range []struct{ weights, demands, want []float64 }{
		{[]float64{1}, []float64{0}, []float64{600}},
		{[]float64{1, 1}, []float64{0, 0}, []float64{300, 300}},
		{[]float64{1, 1}, []float64{9000, 0}, []float64{570, 30}},
		{[]float64{1, 1}, []float64{9000, 200}, []float64{400, 200}},
		{[]float64{1, 1}, []float64{9000, 301}, []float64{300, 300}},
		{[]float64{1, 1}, []float64{300, 100}, []float64{400, 200}},
		{[]float64{2, 1}, []float64{9000, 9000}, []float64{400, 200}},
		{[]float64{1, 1, 1}, []float64{9000, 100, 9000}, []float64{250, 100, 250}},
	} {
		b := New(600)
		var shares []*Share
		for _, weight := range c.weights {
			shares = append(shares, b.Join(weight))
		}
		if got := settle(shares, c.demands...); !slices.Equal(got, c.want) {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}

func TestWhatIsHeldIsNeverMoreThanTheUpload(t *testing.T) {
	b, held, rng := New(1e6), map[*Share]float64{}, rand.New(rand.NewPCG(1, 2))
	var shares []*Share
	for range 10_000 {
		switch i := rng.IntN(len(shares) + 1); {
		case i == len(shares):
			shares = append(shares, b.Join(0.5+rng.Float64()))
		case rng.IntN(5) == 0:
			shares[i].Leave()
			delete(held, shares[i])
			shares = slices.Delete(shares, i, i+1)
		case rng.IntN(10) == 0:
			shares[i].Release()
			delete(held, shares[i])
		default:
			held[shares[i]] = shares[i].Claim(1e6 * rng.ExpFloat64() / 4)
		}
		var sum float64
		for _, h := range held {
			sum += h
		}
		if sum > 1e6+1e-3 {
			t.Fatalf("%d shares hold %v", len(shares), sum)
		}
	}
}

func TestARushIsPaidForByTheChannelThatItIsFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var limit float64
		p, charged := &Port{Limit: func(upload float64) { limit = upload }}, [2]int{}
		lenders := []*Lender{p.Join(), p.Join()}
		spend := func(want float64) {
			t.Helper()
			charged = [2]int{}
			for i, l := range lenders {
				l.OnCharge(func(bytes int) { charged[i] += bytes })
				l.Offer(1000)
			}
			p.Spent(int(limit))
			if math.Abs(limit-1000-want) > 1 || math.Abs(float64(charged[0])-1000) > 2 || math.Abs(float64(charged[1])-want) > 2 {
				t.Errorf("the port has %v, and they are charged %v", limit, charged)
			}
		}
		spend(1000)
		lenders[0].Visited(500)
		spend(100)
		time.Sleep(time.Minute)
		spend(1000)
	})
}
