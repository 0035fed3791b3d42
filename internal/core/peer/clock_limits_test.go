package peer_test

// What no viewer can tell about the time, and what it does then. journal/one-clock.md gives the reasons.

import (
	"testing"
	"time"
)

// A queue in its download would look just the same, and to play any later would then be late.
func TestANewcomerBehindAStandingQueuePlaysEarlyByNoMoreThanThat(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan)
	v.join(10).farFromTracker(func() (there, back time.Duration) { return 2500 * time.Millisecond, 0 })(30 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
}

// No other clock has shown the origin the loss, so it keeps its clock's name. To a viewer that is just like an encoder that is late.
func TestAFreezeThatTheOriginCannotSeeMakesPicturesEarlyByNoMoreThanThatUntilTheNextHello(t *testing.T) {
	t.Parallel()
	const lost = time.Second
	v := inLargeAudience(t)
	v.skew, v.far = lost, lost+v.show.Format.Segment/2
	v.lagging(time.Second, v.comeBack)
	v.far = 0
	v.lagging(time.Second, time.Minute)
	v.wantUnbroken()
}
