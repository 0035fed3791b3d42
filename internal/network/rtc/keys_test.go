package rtc

import (
	"bytes"
	"net"
	"testing"

	"github.com/pion/dtls/v3"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"
	"github.com/pion/transport/v5/dpipe"

	"layermesh/internal/network/udp"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// tapped is a connection that shows the records of data that are written to it.
type tapped struct {
	net.Conn
	records chan []byte
}

func (c tapped) Write(b []byte) (int, error) {
	if b[0] == applicationData {
		c.records <- bytes.Clone(b)
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// shakeHands returns a client and a server of pion's, what each has agreed, and the records of data that they write.
func shakeHands(t testing.TB, suite dtls.CipherSuiteID) (ends [2]*dtls.Conn, agreed [2]agreement, records chan []byte) {
	a, b := dpipe.Pipe()
	records = make(chan []byte, 1)
	ends[0] = must(dtls.ClientWithOptions(dtlsnet.PacketConnFromConn(tapped{a, records}), loopback, dtls.WithCipherSuites(suite), dtls.WithInsecureSkipVerify(true)))
	ends[1] = must(dtls.ServerWithOptions(dtlsnet.PacketConnFromConn(tapped{b, records}), loopback, dtls.WithCipherSuites(suite), dtls.WithCertificates(must(longLivedCertificate()))))
	go ends[1].Handshake()
	for i, end := range ends {
		must(0, end.Handshake())
		agreed[i] = must(agreementOf(end))
		t.Cleanup(func() { end.Close() })
	}
	return ends, agreed, records
}

func TestRecordsAreThoseThatPionMakes(t *testing.T) {
	for suite := range suites {
		ends, agreed, records := shakeHands(t, suite)
		for from, end := range ends {
			sender, receiver := must(newKeys(agreed[from])), must(newKeys(agreed[1-from]))
			for size := 1; size < 1200; size += 3 {
				content := bytes.Repeat([]byte{byte(size)}, size)
				must(end.Write(content))
				want, buffer := <-records, make([]byte, udp.MaxPacket)
				if got := sender.seal(buffer, applicationData, append(buffer[sender.front():sender.front()], content...)); !bytes.Equal(got, want) {
					t.Fatalf("%v: a record is\n%x, and pion's\n%x", suite, got, want)
				}
				if got, _ := receiver.open(buffer, want); !bytes.Equal(got, content) {
					t.Fatalf("%v: pion's record of %d bytes was not opened", suite, size)
				}
				if _, ok := receiver.open(buffer, want); ok {
					t.Fatalf("%v: a record was taken twice", suite)
				}
			}
		}
	}
}

func TestARecordThatIsChangedOrReflectedIsRefusedAndHarmless(t *testing.T) {
	for suite := range suites {
		_, agreed, _ := shakeHands(t, suite)
		sender, receiver := must(newKeys(agreed[0])), must(newKeys(agreed[1]))
		record := sender.seal(nil, applicationData, []byte("a block"))
		for bit := range 8 * len(record) {
			changed := bytes.Clone(record)
			changed[bit/8] ^= 1 << (bit % 8)
			if _, ok := receiver.open(nil, changed); ok {
				t.Errorf("%v: bit %d can be changed", suite, bit)
			}
		}
		if _, ok := sender.open(nil, record); ok {
			t.Errorf("%v: its own sender took it", suite)
		}
		if _, ok := receiver.open(nil, record); !ok {
			t.Errorf("%v: forgeries kept out the real one", suite)
		}
	}
}

func FuzzRecords(f *testing.F) {
	_, agreed, _ := shakeHands(f, aesGCM)
	stranger := must(newKeys(agreed[1]))
	f.Add(append(stranger.seal(nil, applicationData, nil), stranger.seal(nil, alertRecord, closeNotify)...))
	f.Add(stranger.seal(nil, alertRecord, closeNotify))
	f.Fuzz(func(t *testing.T, packet []byte) {
		l := &link{writer: &writer{}, account: newBudget(0).open(false, func() { t.Error("a stranger ended the connection") })}
		l.receive(0, packet, new(scratch))
		l.start(must(newKeys(agreed[1])))
		if l.receive(0, packet, new(scratch)); l.account.credit != 0 {
			t.Error("a stranger earned it something")
		}
	})
}
