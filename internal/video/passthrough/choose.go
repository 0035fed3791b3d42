package passthrough

import (
	"context"
	"fmt"
	"math"
	"slices"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/playlist"
)

// mostUnshown is how much of what a viewer fetches may be renditions below the one that it shows.
const mostUnshown = 0.25

// take follows the renditions that are to be passed through. If one of its own choice turns out to be only sound, it chooses again.
func (l *Ladder) take(ctx context.Context, offered []playlist.Variant, c Config) error {
	var candidates []int
	for i := range offered {
		candidates = append(candidates, i+1)
	}
	for {
		numbers, err := choose(offered, candidates, c)
		if err != nil {
			return err
		}
		if err := l.begin(ctx, offered, numbers); err != nil {
			return err
		}
		i := slices.IndexFunc(l.renditions, isOnlySound)
		if i < 0 || len(c.Renditions) > 0 || len(candidates) == 1 {
			return nil
		}
		l.log.Info("a variant is left out, since it has no pictures", "in", l.renditions[i].name)
		candidates = slices.DeleteFunc(candidates, func(n int) bool { return n == numbers[i] })
		for _, r := range l.renditions {
			r.stop()
		}
		l.renditions = nil
	}
}

func isOnlySound(s *source) bool { return len(s.pictures)+len(s.others) == 0 && len(s.packets) > 0 }

// choose returns the numbers of the renditions to pass through.
func choose(offered []playlist.Variant, candidates []int, c Config) ([]int, error) {
	numbers := slices.Compact(slices.Sorted(slices.Values(c.Renditions)))
	switch {
	case len(numbers) == 0 && len(c.Ladder) == len(candidates): // the broadcast has a layer for each
		return candidates, nil
	case len(numbers) == 0:
		return thrifty(offered, candidates), nil
	case numbers[0] < 1 || numbers[len(numbers)-1] > len(offered):
		return nil, fmt.Errorf("--renditions is %v, but it has %s", c.Renditions, menu(offered))
	case len(numbers) > stream.MaxLayers:
		return nil, fmt.Errorf("it has %d renditions, and a broadcast takes at most %d; choose about three with --renditions, from %s", len(numbers), stream.MaxLayers, menu(offered))
	}
	return numbers, nil
}

// thrifty returns the lowest of the candidates, so that all can watch, and the highest. From the
// top down, it adds each one between that leaves no viewer with more than mostUnshown.
func thrifty(offered []playlist.Variant, candidates []int) []int {
	chosen := slices.Compact([]int{candidates[0], candidates[len(candidates)-1]})
	for i := len(candidates) - 2; i > 0 && len(chosen) < stream.MaxLayers; i-- {
		more := slices.Insert(slices.Clone(chosen), 1, candidates[i])
		var kbps []int
		for _, n := range more {
			kbps = append(kbps, declared(offered[n-1]))
		}
		if unshown(kbps, 0) <= mostUnshown {
			chosen = more
		}
	}
	return chosen
}

// unshown returns the most, as a share, that any viewer fetches of some layers and does not show. Of the base, it plays the sound.
func unshown(kbps []int, sound int) (most float64) {
	fetched := kbps[0]
	for _, shown := range kbps[1:] {
		most = max(most, float64(fetched-sound)/float64(max(fetched+shown, 1)))
		fetched += shown
	}
	return most
}

// announce logs what was chosen.
func (l *Ladder) announce(offered []playlist.Variant) {
	var numbers []int
	for j, r := range l.renditions {
		sps := spsOf(r)
		numbers = append(numbers, r.number)
		l.log.Info("passing through", "layer", j+1, "from", r.name, "size", fmt.Sprintf("%dx%d", sps.Width(), sps.Height()),
			"fps", fmt.Sprintf("%.4g", float64(second)/float64(r.frame)), "kbps", l.Kbps[j])
	}
	percent := math.Round(100 * unshown(l.Kbps, l.track.kbps()))
	log := l.log.With("renditions", numbers, "of", menu(offered), "unshown_percent", percent)
	if percent > 100*mostUnshown {
		log.Warn("these renditions are so close that viewers fetch much that they do not show; choose others with --renditions, or give the ladder a lower one")
	} else if len(offered) > 1 {
		log.Info("chose renditions; a viewer fetches all those below the one that it shows, and --renditions chooses others")
	}
}
