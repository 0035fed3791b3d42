package tidy

import (
	"go/constant"
	"go/token"
	"go/types"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// copiedLimits are the transport's limits that the lab's WebRTC wire has too, by the same names.
const copiedLimits = `handshakeTimeout fairHandshake resumeTimeout linger strangerTimeout signalRate signalBurst
	answerRate maxAnswering maxAnsweringEach relayRate relayBurst turnTimeout lineTimeout viewerPing
	visitorSilence visitorRate visitorBurst inboxRate inboxBurst viewerAnswerRate viewerInboxRate`

func TestTheSimulatedWireKeepsTheTransportsLimits(t *testing.T) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.NeedSyntax | packages.NeedTypes}, module+"internal/lab/link", module+"internal/network/transport")
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatalf("loading the two packages: %v", err)
	}
	for name := range strings.FieldsSeq(copiedLimits) {
		a, _ := loaded[0].Types.Scope().Lookup(name).(*types.Const)
		b, _ := loaded[1].Types.Scope().Lookup(name).(*types.Const)
		if a == nil || b == nil {
			t.Errorf("%s is not a constant of both link and transport; rename it in both, and here", name)
		} else if constant.Compare(a.Val(), token.NEQ, b.Val()) {
			t.Errorf("%s is %v in %s, but %v in %s", name, a.Val(), a.Pkg().Name(), b.Val(), b.Pkg().Name())
		}
	}
}
