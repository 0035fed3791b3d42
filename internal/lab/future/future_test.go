package future

import "testing"

func TestTheEditsStillFitTheSource(t *testing.T) {
	if _, err := sources("../../.."); err != nil {
		t.Error(err)
	}
}
