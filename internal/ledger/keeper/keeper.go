// Package keeper runs a ledger on the machine's clock, for many goroutines. The ledger has a loop of
// its own, and its disk jobs run off that, so neither a busy mesh nor a slow disk holds up a heartbeat.
package keeper

import (
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
)

// ErrStopped answers the requests that are open when a keeper is closed.
var ErrStopped = errors.New("this origin is stopping")

// Machine returns the Boot and Wall of a [ledger.Config] that a keeper is to run. Boot is empty if the system does not name its boots.
func Machine() (boot string, wall time.Duration) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", node.Booted()
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a container may count from elsewhere
	return strings.Join(strings.Fields(string(id)+string(offsets)), " "), node.Booted()
}

// Signed is what a ledger has signed since it was last asked.
type Signed struct {
	Segments  []stream.Segment
	Notices   []stream.Notice
	Bulletins []stream.Bulletin
}

// Keeper is a running ledger. It is safe for concurrent use.
type Keeper struct {
	loop    *node.Loop // its clock is the time since the machine was booted
	fs      store.FS
	send    func(to string, lane int, message []byte)
	news    chan struct{}
	stopped chan struct{}
	saving  sync.WaitGroup

	// These belong to the loop.
	ledger *ledger.Ledger
	signed Signed

	final ledger.Status // once it has stopped
}

// Start opens a ledger, and runs it until [Keeper.Close]. Send, which must not block, passes a message to another member.
func Start(cfg ledger.Config, fs store.FS, send func(to string, lane int, message []byte)) (k *Keeper, err error) {
	k = &Keeper{loop: node.NewQuietLoop(), fs: fs, send: send, news: make(chan struct{}, 1), stopped: make(chan struct{})}
	k.loop.Do(func(mesh.Time) {
		k.loop.SetClock(-node.Booted(), 0)
		if k.ledger, err = ledger.Open(k.loop.Now(), cfg, fs, host{k}, node.Rand()); err == nil {
			k.loop.Add(k.ledger)
		}
	})
	if err != nil {
		k.loop.Stop()
		return nil, err
	}
	return k, nil
}

// Close stops the ledger, and waits for the disk.
func (k *Keeper) Close() {
	final := k.Status()
	k.loop.Stop()
	k.final = final
	close(k.stopped)
	k.saving.Wait()
}

// host is the keeper as the ledger sees it.
type host struct{ *Keeper }

func (h host) Send(to string, lane ledger.Lane, message []byte) { h.send(to, int(lane), message) }

func (h host) Save(job func(store.FS) error) {
	h.saving.Go(func() {
		err := job(h.fs)
		h.loop.Do(func(now mesh.Time) { h.ledger.Saved(now, err) })
		h.tell()
	})
}

func (h host) Announce(s stream.Segment) {
	h.signed.Segments = append(h.signed.Segments, s)
	h.tell()
}

func (h host) Notify(n stream.Notice) {
	h.signed.Notices = append(h.signed.Notices, n)
	h.tell()
}

func (h host) Post(b stream.Bulletin) {
	h.signed.Bulletins = append(h.signed.Bulletins, b)
	h.tell()
}

func (k *Keeper) tell() {
	select {
	case k.news <- struct{}{}:
	default:
	}
}

// News is ready when something has been signed or saved. The one who receives from it must call [Keeper.Take].
func (k *Keeper) News() <-chan struct{} { return k.news }

// Take returns what has been signed since the last call, the status after that, and how far the broadcast's clock is ahead of [node.Now].
func (k *Keeper) Take() (signed Signed, st ledger.Status, ahead time.Duration) {
	k.loop.Do(func(now mesh.Time) {
		signed, k.signed, st = k.signed, Signed{}, k.ledger.Status(now)
		ahead = st.Time - now - node.Booted()
	})
	return signed, st, ahead
}

// Status returns how the member is faring, or was when it stopped. It never waits for the disk.
func (k *Keeper) Status() (st ledger.Status) {
	running := false
	if k.loop.Do(func(now mesh.Time) { st, running = k.ledger.Status(now), true }); running {
		return st
	}
	<-k.stopped
	st = k.final
	st.Problem, st.Serving = ErrStopped, false
	return st
}

// Submit is [ledger.Ledger.Submit], and waits for the answer.
func (k *Keeper) Submit(h ledger.Handover) (ledger.Receipt, error) {
	return ask(k, func(now mesh.Time, answer func(ledger.Receipt, error)) { k.ledger.Submit(now, h, answer) })
}

// Amend is [ledger.Ledger.Amend], and waits for the answer.
func (k *Keeper) Amend(a ledger.Amendment) error {
	_, err := ask(k, func(now mesh.Time, answer func(ledger.Receipt, error)) {
		k.ledger.Amend(now, a, func(err error) { answer(ledger.Receipt{}, err) })
	})
	return err
}

// Confirm is [ledger.Ledger.Confirm], and waits for the answer. After nil, [Keeper.Status] has all that the group had committed before the call.
func (k *Keeper) Confirm() error {
	_, err := ask(k, func(now mesh.Time, answer func(ledger.Receipt, error)) {
		k.ledger.Confirm(now, func(err error) { answer(ledger.Receipt{}, err) })
	})
	return err
}

func ask(k *Keeper, request func(mesh.Time, func(ledger.Receipt, error))) (ledger.Receipt, error) {
	var receipt ledger.Receipt
	answered := make(chan error, 1)
	k.loop.Do(func(now mesh.Time) {
		request(now, func(r ledger.Receipt, err error) {
			receipt = r
			answered <- err
		})
	})
	select {
	case err := <-answered:
		return receipt, err
	case <-k.stopped:
		return ledger.Receipt{}, ErrStopped
	}
}

// Receive is [ledger.Ledger.Receive].
func (k *Keeper) Receive(from string, message []byte) {
	k.loop.Do(func(now mesh.Time) { k.ledger.Receive(now, from, message) })
}

// Witness is [ledger.Ledger.Witness].
func (k *Keeper) Witness(m *stream.Manifest) {
	k.loop.Do(func(now mesh.Time) { k.ledger.Witness(now, m) })
}

// Hear is [ledger.Ledger.Hear], given how far the broadcast's clock is ahead of [node.Now].
func (k *Keeper) Hear(source string, ahead bounds.Interval) {
	ahead = bounds.Interval{Least: ahead.Least + node.Booted(), Most: ahead.Most + node.Booted()}
	k.loop.Do(func(now mesh.Time) { k.ledger.Hear(now, source, ahead) })
}

// DoubtClock is [ledger.Ledger.DoubtClock].
func (k *Keeper) DoubtClock() { k.loop.Do(func(mesh.Time) { k.ledger.DoubtClock() }) }

// Leave is [ledger.Ledger.Leave].
func (k *Keeper) Leave() bool {
	done := true
	k.loop.Do(func(now mesh.Time) { done = k.ledger.Leave(now) })
	return done
}

// Resign is [ledger.Ledger.Resign].
func (k *Keeper) Resign() { k.loop.Do(k.ledger.Resign) }
