package settings

import (
	"errors"
	"fmt"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// usualDelay is that of layers, unless the settings say.
const usualDelay = 8 * time.Second

// The format of [Config.LowDelay]. Such a segment holds whole frames at 25, 30, 50 and 60 a second.
const lowSegment, lowDelay = 400 * time.Millisecond, 2200 * time.Millisecond

// Ladder returns how the ladder is to follow the audience. It does not if the settings fix it, or there is no encoder.
func (c Config) Ladder() ladder.Config {
	if len(c.LayersKbps) > 0 || c.Synthetic || c.track {
		return ladder.Config{}
	}
	return ladder.Config{MostKbps: c.MostKbps}
}

// Takes is [Config.Carries] for a broadcast that is under way. It takes any ladder that may have been advised, by a member with
// more upload or before a restart, since its own advice soon brings that down.
func (c Config) Takes(f stream.Format) error {
	const rounding = 1.01 // and the layers that only keep a place
	if f.Rate(stream.MaxLayers) <= rounding*float64(c.Ladder().MostKbps)*mesh.Kbps {
		return nil
	}
	return c.Carries(f)
}

// checkStream says what is wrong with the settings of the video.
func (c Config) checkStream(f stream.Format) error {
	if err := f.Validate(); err != nil {
		return fmt.Errorf("check segment_ms, delay_ms and layers_kbps: %w", err)
	}
	if usual := Default(); c.LowDelay && (c.SegmentMs != usual.SegmentMs || c.DelayMs != 0 && int64(c.DelayMs) != usualDelay.Milliseconds()) {
		return errors.New("low_delay chooses segment_ms and delay_ms itself; leave those out, or turn it off")
	}
	if c.MostKbps < ladder.LeastLimit || c.MostKbps > ladder.HighestLimit {
		return fmt.Errorf("most_kbps is %d; use from %d to %d, or fix the rates with layers_kbps", c.MostKbps, ladder.LeastLimit, ladder.HighestLimit)
	}
	return nil
}
