package cdn_test

import "testing"

func TestARelayIsAskedForNoMoreLayersThanTheViewerHasChosen(t *testing.T) {
	o := newOffice(t).join(relay)
	o.SetMostKbps(1)
	o.steady(20, "1")
	o.SetMostKbps(1000)
	o.run(10 * s)
	before := o.Stats()
	o.steady(20, "2")
	if after := o.Stats(); after.FromRelays-before.FromRelays != after.PlayedBytes-before.PlayedBytes {
		t.Errorf("its figures went from %+v to %+v", before, after)
	}
	o.SetMostKbps(0)
	o.run(10 * s)
	o.steady(10, "3")
}
