package group

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/ledger"
)

var key, otherKey = ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))

const patience = 20 * time.Second

type delivery struct {
	from    string
	message []byte
}

type member struct {
	*Link
	address string
	got     chan delivery
	port    *Port
}

func (m *member) Close() {
	m.Link.Close()
	m.port.Close()
}

func listen(t *testing.T, address string) net.Listener {
	t.Helper()
	l, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// start runs a member on a listener, with any changes to the usual settings.
func start(t *testing.T, l net.Listener, change func(*Config)) *member {
	t.Helper()
	if l == nil {
		l = listen(t, "127.0.0.1:0")
	}
	m := &member{got: make(chan delivery, 1<<14)}
	cfg := Config{Key: key, Name: "final", Self: l.Addr().String(), Log: slog.New(slog.DiscardHandler)}
	cfg.Receive = func(from string, _ int, message []byte) { m.got <- delivery{from, message} }
	cfg.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "this is ", r.URL.Path) })
	if change != nil {
		change(&cfg)
	}
	m.port = NewPort(l, cfg.Log)
	var err error
	if m.Link, err = New(cfg, m.port); err != nil {
		t.Fatal(err)
	}
	m.address = l.Addr().String()
	t.Cleanup(m.Close)
	return m
}

func (m *member) receive(t *testing.T) delivery {
	t.Helper()
	select {
	case d := <-m.got:
		return d
	case <-time.After(patience):
		t.Fatal("nothing was delivered")
		return delivery{}
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for " + what)
		}
	}
}

// line passes connections on to a member, records their bytes, and can stop carrying them without closing them.
type line struct {
	address string
	frozen  atomic.Bool
	mu      sync.Mutex
	seen    []byte
}

func behindLine(t *testing.T) (*line, *member) {
	front := listen(t, "127.0.0.1:0")
	w := &line{address: front.Addr().String()}
	m := start(t, nil, func(c *Config) { c.Self = w.address })
	carry := func(to, from net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 1<<16); ; {
			n, err := from.Read(buffer)
			for w.frozen.Load() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			w.mu.Lock()
			w.seen = append(w.seen, buffer[:n]...)
			w.mu.Unlock()
			if to.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			in, err := front.Accept()
			if err != nil {
				return
			}
			if out, err := net.Dial("tcp", m.address); err == nil {
				go carry(in, out)
				go carry(out, in)
			}
		}
	}()
	return w, m
}

func TestEachLaneDeliversInOrderAndNamesTheSender(t *testing.T) {
	t.Parallel()
	a, b := start(t, nil, nil), start(t, nil, nil)
	const count = 500
	message := func(lane, i int) []byte {
		return append([]byte{byte(lane)}, bytes.Repeat([]byte{byte(i)}, i*(1+lane*200))...)
	}
	for i := range count {
		for lane := range Lanes {
			a.Send(b.address, lane, message(lane, i))
		}
	}
	var next [Lanes]int
	for range count * Lanes {
		d := b.receive(t)
		lane := int(d.message[0])
		if d.from != a.address || !bytes.Equal(d.message, message(lane, next[lane])) {
			t.Fatalf("message %d of lane %d came from %s with %d bytes", next[lane], lane, d.from, len(d.message))
		}
		next[lane]++
	}
}

func TestAStuckLaneHoldsUpNeitherTheOtherNorTheSender(t *testing.T) {
	t.Parallel()
	urgent := make(chan struct{}, 1)
	a, b := start(t, nil, nil), start(t, nil, func(c *Config) {
		c.Receive = func(_ string, _ int, message []byte) {
			if len(message) > 1 {
				<-t.Context().Done()
			} else {
				urgent <- struct{}{}
			}
		}
	})
	video := make([]byte, 1<<20)
	for range 1000 {
		a.Send(b.address, 1, video)
	}
	a.Send(b.address, 0, []byte{1})
	select {
	case <-urgent:
	case <-time.After(patience):
		t.Error("a heartbeat waited behind video")
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if queued := a.senders[route{b.address, 1}].bytes; queued > mostQueuedBytes+len(video) {
		t.Errorf("%d bytes are queued", queued)
	}
}

func TestAMemberWithTheWrongSettingsIsToldWhich(t *testing.T) {
	t.Parallel()
	for want, change := range map[string]func(*Config){
		"broadcaster's key":     func(c *Config) { c.Key = otherKey },
		`the broadcast "semi"`:  func(c *Config) { c.Name = "semi" },
		"calls itself b.test:1": func(c *Config) { c.Self = "b.test:1" },
	} {
		a, b := start(t, nil, nil), start(t, nil, change)
		a.Send(b.address, 0, []byte("secret"))
		await(t, want, func() bool { return a.Problem(b.address) != nil })
		if err := a.Problem(b.address); !strings.Contains(err.Error(), want) || len(b.got) > 0 {
			t.Errorf("%d messages were delivered, and it was told %q, not of %s", len(b.got), err, want)
		}
	}
}

func TestACallerWithoutTheKeyIsNotHeard(t *testing.T) {
	t.Parallel()
	b := start(t, nil, nil)
	stranger, _ := newIdentity(otherKey, "final", "a.test:1")
	genuine, _ := newIdentity(key, "final", "a.test:1")
	copied := tls.Certificate{Certificate: genuine.certificate.Certificate, PrivateKey: otherKey}
	for _, certificates := range [][]tls.Certificate{nil, {stranger.certificate}, {copied}} {
		for _, protocol := range protocols {
			c, err := tls.Dial("tcp", b.address, &tls.Config{InsecureSkipVerify: true, Certificates: certificates, NextProtos: []string{protocol}})
			if err != nil {
				continue
			}
			writeMessage(c, []byte("GET / HTTP/1.0\r\n\r\n"))
			if answer, _ := io.ReadAll(c); len(answer) > 0 || len(b.got) > 0 {
				t.Errorf("on %s it was answered %q, and %d messages were delivered", protocol, answer, len(b.got))
			}
			c.Close()
		}
	}
}

func TestIdleConnectionsDoNotKeepAMemberOut(t *testing.T) {
	t.Parallel()
	a, b := start(t, nil, nil), start(t, nil, nil)
	for range 300 {
		if c, err := net.Dial("tcp", b.address); err == nil {
			defer c.Close()
		}
	}
	await(t, "a message", func() bool {
		a.Send(b.address, 0, []byte{1})
		return len(b.got) > 0
	})
}

func TestAFrozenMemberIsNoticedAndReachedAgain(t *testing.T) {
	t.Parallel()
	a := start(t, nil, nil)
	w, b := behindLine(t)
	a.Send(w.address, 0, []byte("a secret"))
	b.receive(t)
	time.Sleep(deadAfter + beatEvery)
	if err := a.Problem(w.address); err != nil {
		t.Errorf("a lane that was only idle failed: %v", err)
	}
	w.frozen.Store(true)
	await(t, "the freeze to be noticed", func() bool { return errors.Is(a.Problem(w.address), errSilent) })
	w.frozen.Store(false)
	await(t, "a new connection", func() bool { return a.Problem(w.address) == nil })
	a.Send(w.address, 0, []byte("another secret"))
	if d := b.receive(t); string(d.message) != "another secret" {
		t.Errorf("%q was delivered", d.message)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if bytes.Contains(w.seen, []byte("secret")) || bytes.Contains(w.seen, []byte("final")) {
		t.Error("a message or the broadcast's name crossed the network in the clear")
	}
}

func TestAMemberThatRestartsIsDialledAgain(t *testing.T) {
	t.Parallel()
	a, b := start(t, nil, nil), start(t, nil, nil)
	a.Send(b.address, 0, []byte{1})
	b.receive(t)
	b.Close()
	await(t, "the loss to be noticed", func() bool { return a.Problem(b.address) != nil })
	b = start(t, listen(t, b.address), nil)
	await(t, "a new connection", func() bool { return a.Problem(b.address) == nil })
	a.Send(b.address, 0, []byte{2})
	if d := b.receive(t); d.message[0] != 2 {
		t.Errorf("%v was delivered", d.message)
	}
}

func TestOneMemberCallsAnothersHandler(t *testing.T) {
	t.Parallel()
	a, b, stranger := start(t, nil, nil), start(t, nil, nil), start(t, nil, func(c *Config) { c.Key = otherKey })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+b.address+"/census", nil)
	resp, err := a.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); string(body) != "this is /census" {
		t.Errorf("the answer was %q", body)
	}
	if _, err := stranger.Client().Do(r); !errors.Is(err, ErrOtherKey) {
		t.Errorf("with another key: %v", err)
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 7, 8, 9})
	f.Add(binary.BigEndian.AppendUint32(nil, ledger.MaxMessageLen+1))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := readMessage(bytes.NewReader(data))
		var again bytes.Buffer
		if writeMessage(&again, message); len(message) > ledger.MaxMessageLen || err == nil && !bytes.HasPrefix(data, again.Bytes()) {
			t.Errorf("%x was read as %d other bytes", data, len(message))
		}
	})
}
