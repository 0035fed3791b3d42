package fabric

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"layermesh/internal/network/host"
)

const (
	// dialTimeout allows for one lost SYN. A longer one would leave the kernel
	// backing off when a partition heals.
	dialTimeout = 2 * time.Second

	// spareHandshakes may be under way besides a link and a call for each host.
	spareHandshakes = 64
)

// Reasons why two hosts will not talk.
var (
	ErrSecret  = errors.New("it does not know this swarm's secret; give every host the same one")
	ErrPurpose = errors.New("it runs another scenario, list of hosts or version; start every host with the same command")
	ErrRank    = errors.New("it has another rank than the list of hosts gives it; check each host's rank")
)

// greeting is what each end of a connection says first. Each then proves that
// it knows the secret, by a MAC of both greetings and of which end it is.
type greeting struct {
	Nonce   [16]byte
	Purpose [sha256.Size]byte
	Rank    uint32
	Call    bool // the connection is a call, not the pair's link
}

// Call opens an authenticated connection to a host's [Config.Serve], for
// business that must not be dropped or wait behind records.
func (f *Fabric) Call(ctx context.Context, rank int) (net.Conn, error) {
	return f.dial(ctx, rank, true)
}

func (f *Fabric) dial(ctx context.Context, rank int, call bool) (net.Conn, error) {
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := host.Dial(dialling, "tcp", f.cfg.Hosts[rank])
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	theirs, err := f.shakeHands(conn, true, call)
	if err == nil && int(theirs.Rank) != rank {
		err = ErrRank
	}
	if err != nil {
		conn.Close()
		err = fmt.Errorf("host %d at %s: %w", rank, f.cfg.Hosts[rank], err)
		if errors.Is(err, ErrSecret) || errors.Is(err, ErrPurpose) || errors.Is(err, ErrRank) {
			f.cfg.Refused(rank, err)
		}
		return nil, err
	}
	return conn, nil
}

// keepDialling keeps up the link to a host of no higher rank.
func (f *Fabric) keepDialling(rank int) {
	for gap := redial; f.ctx.Err() == nil; gap = min(2*gap, dialTimeout) {
		began := f.age()
		if conn, err := f.dial(f.ctx, rank, false); err == nil {
			f.using(conn, func() { f.carry(rank, conn) })
			gap = redial
		}
		// Backing off spares the name server, while hundreds of hosts wait for one.
		f.rest(began + gap - f.age())
	}
}

func (f *Fabric) accept() {
	// Strangers can hold only so many connections, each for a limited time.
	unproven := make(chan struct{}, 2*len(f.links)+spareHandshakes)
	for f.ctx.Err() == nil {
		conn, err := f.cfg.Listener.Accept()
		if err != nil {
			f.rest(redial)
			continue
		}
		unproven <- struct{}{}
		f.wg.Go(func() {
			f.using(conn, func() {
				theirs, err := f.shakeHands(conn, false, false)
				<-unproven
				switch rank := int(theirs.Rank); {
				case err != nil:
				case theirs.Call:
					f.cfg.Serve(rank, conn)
				case rank == f.cfg.Rank:
					f.echoKeepalives(conn)
				default:
					f.carry(rank, conn)
				}
			})
		})
	}
}

// echoKeepalives reads the far end of the host's link to itself, and keeps the
// near end, where nothing else arrives, from taking it for dead.
func (f *Fabric) echoKeepalives(conn net.Conn) {
	f.wg.Go(func() {
		for err := error(nil); err == nil; _, err = conn.Write(make([]byte, lengthLen)) {
			f.rest(keepalive)
		}
	})
	f.read(f.cfg.Rank, conn)
}

// using runs use, and closes conn afterwards or when the fabric closes.
func (f *Fabric) using(conn net.Conn, use func()) {
	defer conn.Close()
	defer context.AfterFunc(f.ctx, func() { conn.Close() })()
	use()
}

func (f *Fabric) rest(d time.Duration) {
	select {
	case <-f.ctx.Done():
	case <-time.After(d):
	}
}

func (f *Fabric) shakeHands(conn net.Conn, dialled, call bool) (theirs greeting, err error) {
	if err := conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return theirs, err
	}
	ours := greeting{Purpose: sha256.Sum256(f.cfg.Purpose), Rank: uint32(f.cfg.Rank), Call: call}
	rand.Read(ours.Nonce[:])
	if err := swap(conn, ours, &theirs); err != nil {
		return theirs, err
	}
	var proof [sha256.Size]byte
	if err := swap(conn, f.prove(dialled, ours, theirs), &proof); err != nil {
		return theirs, err
	}
	switch {
	case !hmac.Equal(proof[:], f.prove(!dialled, theirs, ours)):
		return theirs, ErrSecret
	case theirs.Purpose != ours.Purpose:
		return theirs, ErrPurpose
	case theirs.Rank >= uint32(len(f.links)):
		return theirs, ErrRank
	}
	return theirs, conn.SetDeadline(time.Time{})
}

func (f *Fabric) prove(dialled bool, prover, verifier greeting) []byte {
	mac := hmac.New(sha256.New, f.cfg.Secret)
	fmt.Fprint(mac, "layermesh fabric", dialled, prover, verifier)
	return mac.Sum(nil)
}

// swap sends one value of fixed size and receives another.
func swap(conn io.ReadWriter, ours, theirs any) error {
	if err := binary.Write(conn, binary.BigEndian, ours); err != nil {
		return err
	}
	return binary.Read(conn, binary.BigEndian, theirs)
}
