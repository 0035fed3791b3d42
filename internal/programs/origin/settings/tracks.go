package settings

import (
	"fmt"
	"path/filepath"
	"time"
)

const (
	// TracksDir, in a channel's data folder, has a folder for each of its tracks' swarms.
	TracksDir = "tracks"
	// Unless the settings say, a file has one and a half segments to spread, which fits a player's usual three behind live. It needs leastFileDelay for its hops.
	leastFileDelay = 3 * time.Second
)

// FileDelay returns the delay of a track whose files last so long.
func (c Config) FileDelay(segment time.Duration) time.Duration {
	if c.DelayMs != 0 {
		return max(time.Duration(c.DelayMs)*time.Millisecond, segment)
	}
	return max(segment*3/2, leastFileDelay).Truncate(time.Millisecond)
}

// Track returns the settings of a swarm of one of this channel's tracks. That is run as a channel with a name of its own, which
// keeps nothing, and has no relay or CDN: viewers have the broadcaster's own. The trackers are this channel's.
func (c Config) Track(name string, segment, delay time.Duration, members, trackers []string) Config {
	t := c
	t.channel, t.origin, t.several, t.track = name, new(c.Origin()), true, true
	t.Data, t.Members, t.Trackers = filepath.Join(c.Data, TracksDir, name), members, t.addresses(trackers)
	t.SegmentMs, t.DelayMs, t.LowDelay, t.LayersKbps = int32(segment.Milliseconds()), int32(delay.Milliseconds()), false, nil
	t.HistoryS, t.ArchiveGB, t.RewindS, t.Unlisted = 0, 0, 0, true
	t.Relays, t.RelayKeys, t.CDN = nil, nil, ""
	return t
}

func (c Config) checkRollout() error {
	if c.RolloutPercent < 0 || c.RolloutPercent > 100 {
		return fmt.Errorf("rollout_percent is %d; use from 0 to 100", c.RolloutPercent)
	}
	return nil
}

// IsTrack reports whether they are the settings of such a swarm.
func (c Config) IsTrack() bool { return c.track }
