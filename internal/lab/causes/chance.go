package causes

// Tests of whether a difference is chance. They go by ranks, since most runs miss nothing and a few miss a lot.

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"
)

// mostExact is the most values for which every outcome is counted. Beyond it, the normal distribution is near enough.
const mostExact = 100

// pairedChance is Wilcoxon's signed-rank test. It returns the chance that the second of each pair would come out
// so far above the first, if each pair were as likely to be the other way round.
func pairedChance(before, after []float64) float64 {
	rises := floats.SubTo(make([]float64, len(after)), after, before)
	rises = slices.DeleteFunc(rises, func(x float64) bool { return x == 0 })
	sizes := make([]float64, len(rises))
	for i, x := range rises {
		sizes[i] = math.Abs(x)
	}
	ranks, seen := doubledRanks(sizes), 0.0
	for i, x := range rises {
		if x > 0 {
			seen += ranks[i]
		}
	}
	if len(ranks) > mostExact {
		return distuv.Normal{Mu: floats.Sum(ranks) / 2, Sigma: floats.Norm(ranks, 2) / 2}.Survival(seen)
	}
	ways := make([]float64, int(floats.Sum(ranks))+1) // of making each sum
	ways[0] = 1
	for _, rank := range ranks {
		for sum := len(ways) - 1; sum >= int(rank); sum-- {
			ways[sum] += ways[sum-int(rank)]
		}
	}
	return tail(ways, seen)
}

// pooledChance is Mann and Whitney's rank-sum test. It returns the chance that the second sample would rank
// so high, if both were dealt from one pool. With a dozen seeds it can be far surer than a test of pairs.
func pooledChance(before, after []float64) float64 {
	ranks := doubledRanks(slices.Concat(before, after))
	seen, n := floats.Sum(ranks[len(before):]), len(after)
	if len(ranks) > mostExact {
		mean := floats.Sum(ranks) / float64(len(ranks))
		floats.AddConst(-mean, ranks)
		variance := floats.Dot(ranks, ranks) * float64(n*len(before)) / float64(len(ranks)*(len(ranks)-1))
		return distuv.Normal{Mu: mean * float64(n), Sigma: math.Sqrt(variance)}.Survival(seen - 1)
	}
	ways := make([][]float64, n+1) // of making each sum, from so many ranks
	for taken := range ways {
		ways[taken] = make([]float64, 2*len(ranks)*taken+1)
	}
	ways[0][0] = 1
	for _, rank := range ranks {
		for taken := n; taken > 0; taken-- {
			fewer := ways[taken-1]
			floats.Add(ways[taken][int(rank):int(rank)+len(fewer)], fewer)
		}
	}
	return tail(ways[n], seen)
}

// doubledRanks returns twice each value's rank, which is whole although ties share the mean of theirs.
func doubledRanks(xs []float64) []float64 {
	sorted, ranks := slices.Sorted(slices.Values(xs)), make([]float64, len(xs))
	for i, x := range xs {
		below, _ := slices.BinarySearch(sorted, x)
		upTo, _ := slices.BinarySearch(sorted, math.Nextafter(x, math.Inf(1)))
		ranks[i] = float64(below + 1 + upTo)
	}
	return ranks
}

func tail(ways []float64, from float64) float64 {
	return floats.Sum(ways[int(from):]) / floats.Sum(ways)
}
