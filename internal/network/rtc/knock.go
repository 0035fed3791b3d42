package rtc

import (
	"context"
	"sync"
	"time"
)

// knockLife is under TCP's first wait, so that each knock is one packet, and few are open at once.
const knockLife = 900 * time.Millisecond

// knocks are the bare calls that have been made in one silence of a socket's server.
type knocks struct {
	mu      sync.Mutex
	address string     // of the machine that the socket calls, which may be a proxy
	silence *time.Time // when that began
	made    int
	taken   bool
}

func (k *knocks) aim(address string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.address = address
}

// Knock implements [transport.Knocker]. The system of a server that is only frozen or busy takes the first, so it gets no more, and keeps its socket.
func (c *called) Knock() {
	k, silence := &c.knocks, c.heard.Load()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.silence != silence {
		k.silence, k.made, k.taken = silence, 0, false
	}
	if k.taken || k.address == "" {
		return
	}
	k.made++
	go c.knock(k.address, silence, k.made == 1)
}

func (c *called) knock(address string, silence *time.Time, first bool) {
	ctx, cancel := context.WithTimeout(context.WithValue(c.ctx, favoured{}, c.RemoteIP()), knockLife)
	defer cancel()
	conn, err := c.dialer.dial(ctx, "tcp", address)
	if err != nil {
		return
	}
	conn.Close()
	k := &c.knocks
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.taken || c.heard.Load() != silence {
		return
	}
	if k.taken = true; !first {
		c.socket.Close()
	}
}
