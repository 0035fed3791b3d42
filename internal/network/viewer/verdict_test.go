package viewer

import (
	"testing"

	"layermesh/internal/lab/known"
)

func TestOneServersDenialIsNotBelievedWhileAnotherIsSilent(t *testing.T) {
	if known.Bug(t, "screen-323", `gives the segment up`) {
		return
	}
	if verdict([]error{ErrGone, ErrUnavailable}, true) == ErrGone {
		t.Error("the replay gives the segment up")
	}
}
