package rtc

import (
	"bytes"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/sctp"
	"layermesh/internal/network/transport"
)

// talk runs a link for two minutes, with a far end that speaks ten times a second, and gets what the
// link sends for as long as it listens. It returns when the link ended, if it did, and how many questions it asked.
func talk(t *testing.T, listens func(now mesh.Time) bool) (ended mesh.Time, asked int) {
	const kindAt, heartbeat = 12, 4
	agreed := agreement{CipherSuiteID: uint16(chaCha), MasterSecret: []byte{1}, SequenceNumber: 1}
	own := must(newKeys(agreed))
	agreed.IsClient = true
	farKeys, far := must(newKeys(agreed)), sctp.New(safeRecord, safeRecord, 1)

	began := steady()
	now := began
	l := &link{writer: &writer{}, account: newBudget(0).open(false, func() { ended = now - began })}
	l.start(own)
	far.Send(int(transport.Control), nil, []byte{1})
	var last []byte
	for ; now < began+2*time.Minute; now += 100 * time.Millisecond {
		for packet, _ := far.Poll(now, nil); packet != nil; packet, _ = far.Poll(now, nil) {
			last = bytes.Clone(packet)
			l.take(now, farKeys.seal(nil, applicationData, packet), new(scratch))
		}
		l.take(now, farKeys.seal(nil, applicationData, last), new(scratch)) // which may be an old answer
		if !l.supervise(now) {
			if goodbye := l.close(); len(goodbye) > 0 {
				t.Errorf("it sent %d packets without consent", len(goodbye))
			}
			break
		}
		for packet, _ := l.sctp.Poll(now, nil); packet != nil; packet, _ = l.sctp.Poll(now, nil) {
			if packet[kindAt] == heartbeat {
				asked++
			}
			if listens(now - began) {
				far.Receive(now, packet, nil)
			}
		}
	}
	return ended, asked
}

func TestAFarEndThatSpeaksButHearsNothingIsSentNothingAfterThirtySeconds(t *testing.T) {
	const deaf = 20 * time.Second
	ended, _ := talk(t, func(now mesh.Time) bool { return now < deaf })
	if ended > deaf+consentLasts+100*time.Millisecond || ended < deaf+consentLasts-askAfter-askSpread {
		t.Errorf("it heard nothing from %v, and the link ended at %v", deaf, ended)
	}
}

func TestConsentOutlastsAGapAndCostsAQuestionEveryFewSeconds(t *testing.T) {
	ended, asked := talk(t, func(now mesh.Time) bool { return now < 20*time.Second || now > 40*time.Second })
	if ended != 0 || asked > 40 {
		t.Errorf("the link ended at %v, and asked %d times", ended, asked)
	}
}
