package dashboard

import (
	"testing"
	"testing/synctest"
)

func TestTheRestartOfTheOnlyEncoderIsNoTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.pass(30, o.feeding("a", "10.0.0.1"))
		o.Status = NoFeed
		o.pass(22)
		o.Status = OnAir // the new encoder's first request has yet to be answered
		o.pass(1)
		o.want(t, Warn, FeedStalling)
		o.pass(30, o.feeding("b", "10.0.0.1"))
		o.want(t, Good)
	})
}
