package downlink_test

import (
	"testing"
	"time"
)

// What a far link loses is late by a round trip, however wide it is. And a newcomer takes only the base, so it has never carried more.
func TestAWideLinkThatLosesPacketsFarAwayIsNotHeldToTheBase(t *testing.T) {
	l := newLink(0, 0, 0)
	for i := range 1500 {
		l.now += 80 * ms
		l.Arrived(l.now, piece)
		l.Delayed(time.Duration(i%2) * 600 * ms)
	}
	if l.Layers(format) == 1 {
		t.Error("all of the base came for two minutes, and it is still held to the base")
	}
}
