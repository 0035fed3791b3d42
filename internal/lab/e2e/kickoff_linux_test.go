//go:build netns

package e2e

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"layermesh/internal/lab/rig"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/origin/folder"
)

var (
	arrivals = flag.Int("arrivals", 1100, "browsers a second at kick-off")
	rush     = flag.Duration("rush", time.Minute, "how long they keep coming")
	watching = flag.Int("watching", 30, "real viewers meanwhile")
	useRSA   = flag.Bool("rsa", false, "give the origin an RSA certificate, whose chain is longer")
	ticketed = flag.Bool("tickets", false, "have everyone in a crowd show a ticket")
)

// crowdBlock holds the addresses that a crowd comes from.
const crowdBlock = "198.16.0.0/12"

// makeRoomForACrowd gives this machine the addresses that a crowd comes from.
func makeRoomForACrowd(t *testing.T) {
	on(t).Claim("kick-off")
	shell(t, nil, "ip link set lo up mtu 1500 gso_max_segs 1; ip route replace local %s dev lo", crowdBlock)
}

// meter returns a count of the megabits that have left a server's address: for visits, which is all TCP and the crowd's UDP, and for all else.
func meter(t *testing.T, address string) func() [2]float64 {
	_, port, _ := net.SplitHostPort(address)
	read := on(t).Filter("from"+port, "output", "ip saddr 127.0.0.1 tcp sport "+port+" counter", "ip daddr "+crowdBlock+" udp sport "+port+" counter", "ip daddr != "+crowdBlock+" udp sport "+port+" counter")
	return func() [2]float64 {
		sent := read()
		return [2]float64{sent[0].Megabits() + sent[1].Megabits(), sent[2].Megabits()}
	}
}

// cpuSeconds returns the processor time that a process has had.
func cpuSeconds(p *rig.Process) float64 {
	return must(must(procfs.NewProc(p.Process.Pid)).Stat()).CPUTime()
}

// sellTickets has the origin ask for them, if the flag says so. It returns the file of the key that signs them, or nothing.
func (s *siege) sellTickets(t *testing.T) (keyFile string) {
	if *ticketed {
		keyFile = filepath.Join(t.TempDir(), "tickets.key")
		s.command = append(s.command, "--ticket-issuer="+ticket.KeyText(must(folder.CreateKey(keyFile)).Public().(ed25519.PublicKey)))
	}
	return keyFile
}

func TestKickOffFitsThroughTheOrigin(t *testing.T) {
	const lineMbps = 60
	makeRoomForACrowd(t)
	s := prepare(t, fullLadder)
	// Linux shares the CPU among sessions, so the origin and the crowd each get one, as they would a computer.
	s.command, s.env = append([]string{"setsid"}, s.command...), append(s.env, certify(t)...)
	count := meter(t, s.public)
	ticketKey := s.sellTickets(t)
	s.start()
	s.seat(*watching, "--ticket-key="+ticketKey)
	s.await(s.viewers, "[1-5]", "before the crowd")

	stranger()
	began, report := time.Now(), make(chan string)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		r := s.play(t, "setsid", "crowd", *rush, fmt.Sprint("-rate=", *arrivals), "-ticket-key="+ticketKey)
		stop()
		report <- r
	}()
	go s.watchTheOrigin(t, ctx)
	var totals []float64
	for before, then := count(), time.Now(); ctx.Err() == nil; {
		time.Sleep(5 * time.Second)
		after, seconds := count(), time.Since(then).Seconds()
		visits, seeding := (after[0]-before[0])/seconds, (after[1]-before[1])/seconds
		t.Logf("%3.0f s: %.1f Mbps of visits and %.1f of seeding", time.Since(began).Seconds(), visits, seeding)
		totals, before, then = append(totals, visits+seeding), after, time.Now()
	}
	said := <-report
	t.Logf("%s; %.0f MB of visits", said, count()[0]/8)
	var introduced, came int
	if fmt.Sscanf(said, "%d of %d", &introduced, &came); came == 0 || introduced < came {
		t.Error("not all were introduced")
	}
	if most := slices.Max(totals); most > lineMbps {
		t.Errorf("the origin sent %.1f Mbps", most)
	}
	wantTheBase(t, s.viewers, began)
}

// certify returns the origin's settings for a chain like a public authority's, and has viewers
// trust it: a leaf with two proofs of transparency, under an intermediate, under an RSA-4096 root.
func certify(t *testing.T) (env []string) {
	var root, middle, leaf crypto.Signer = must(rsa.GenerateKey(rand.Reader, 4096)),
		must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	if *useRSA {
		middle, leaf = must(rsa.GenerateKey(rand.Reader, 2048)), must(rsa.GenerateKey(rand.Reader, 2048))
	}
	template := func(name string, authority bool) *x509.Certificate {
		return &x509.Certificate{
			Subject:  pkix.Name{Country: []string{"US"}, Organization: []string{"Example Certificate Authority"}, CommonName: name},
			NotAfter: time.Now().Add(time.Hour), IsCA: authority, BasicConstraintsValid: true, SubjectKeyId: make([]byte, 20),
			KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
			ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
			Policies:              []x509.OID{must(x509.ParseOID("2.23.140.1.2.1"))},
			IssuingCertificateURL: []string{"http://i.example.org/"}, CRLDistributionPoints: []string{"http://c.example.org/1.crl"},
		}
	}
	top, under, own := template("Root", true), template("E1", true), template("live.example.org", false)
	own.Subject = pkix.Name{CommonName: own.Subject.CommonName}
	own.DNSNames, own.IPAddresses = []string{own.Subject.CommonName}, []net.IP{net.IPv4(127, 0, 0, 1)}
	own.ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 11129, 2, 4, 2}, Value: make([]byte, 245)}}

	write := func(kind string, blocks ...[]byte) string {
		var text bytes.Buffer
		for _, b := range blocks {
			pem.Encode(&text, &pem.Block{Type: kind, Bytes: b})
		}
		name := filepath.Join(t.TempDir(), "file.pem")
		if err := os.WriteFile(name, text.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		return name
	}
	chain := [][]byte{
		must(x509.CreateCertificate(rand.Reader, own, under, leaf.Public(), middle)),
		must(x509.CreateCertificate(rand.Reader, under, top, middle.Public(), root)),
	}
	t.Logf("the chain is %d and %d bytes", len(chain[0]), len(chain[1]))
	t.Setenv("SSL_CERT_FILE", write("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, top, top, root.Public(), root))))
	return []string{
		"LAYERMESH_ORIGIN_TLS_CERT=" + write("CERTIFICATE", chain...),
		"LAYERMESH_ORIGIN_TLS_KEY=" + write("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(leaf))),
	}
}
