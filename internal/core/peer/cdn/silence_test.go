package cdn_test

import (
	"fmt"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
)

// silence has a source answer nothing, and any other only after 150 ms more than usual.
func (o *office) silence(source cdn.Source) {
	o.tamper = func(r cdn.Request, a *answer) {
		a.delay = 150 * ms
		if r.Source == source.Address {
			a.delay = mesh.Never
		}
	}
}

func TestARelayThatIsCutOffCostsNoSegmentAtAShortDelay(t *testing.T) {
	short := format
	short.Delay = 4 * s
	for phase := 0 * ms; phase < s; phase += 50 * ms {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			o := officeOf(t, short).join(relay, second)
			o.silence(cdn.Source{})
			o.run(15*s + phase)
			o.silence(relay)
			o.steady(20, "123")
		})
	}
}

func TestAViewerWhoseOnlySourceFailsLooksForTheMeshWhileItStillHasVideo(t *testing.T) {
	o := newOffice(t).join(paid)
	o.run(100 * s)
	o.silence(paid)
	hellos := o.hellos
	if o.steady(3, "1"); o.hellos == hellos {
		t.Error("it has asked no tracker")
	}
}
