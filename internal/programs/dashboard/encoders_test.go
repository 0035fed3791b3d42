package dashboard

import (
	"net/http"
	"testing"

	"layermesh/internal/lab/bubble"
)

func TestTheRestartOfTheOnlyEncoderIsNoTakeOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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

func TestARepeatOfAnOlderSegmentIsNoTakeOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.pass(30, o.feeding("a", "10.0.0.1"))
		o.pass(5, o.feeding("b", "10.0.0.2"))
		o.pass(1, func() { o.put("a", "10.0.0.1", http.StatusOK, `{"seq":3}`) })
		if o.encoders.main != "b" {
			t.Errorf("%s is shown as the main encoder", o.encoders.main)
		}
	})
}
