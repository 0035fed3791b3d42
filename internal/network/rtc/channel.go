package rtc

import (
	"bytes"
	"io"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/sctp"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

const (
	// visitPacket is the longest of SCTP. With a short one before it and their records, it makes a datagram that any path carries.
	visitPacket = 1000
	// mostMail bounds the packets that wait for one channel.
	mostMail = 16
	// A channel takes a packet every mailEvery, and may be mailAhead ahead of that. It is several times what a visitor may say.
	mailEvery, mailAhead = 20 * time.Millisecond, 4 * time.Second
)

// buffers are lent to the channels that are at work, each of which needs two.
var buffers = sync.Pool{New: func() any { return new([2][udp.MaxPacket]byte) }}

// channel is either end of a visit's data channel, as a [transport.Pipe]. Unlike a [link], it sends nothing unasked.
// A tracker has thousands, so it has a goroutine only while it has something to do.
type channel struct {
	write   func(datagram []byte)
	deliver func(msg []byte)
	ended   func() // once it has been started, and after any message

	mu      sync.Mutex
	keys    *keys
	sctp    *sctp.Brief
	queued  [][]byte // before it was started
	mail    [][]byte
	mailed  mesh.Time // until when the packets that it has taken are paid for
	wanted  bool      // there is more to do than the goroutine has seen
	running bool
	timer   *time.Timer
	closeBy mesh.Time // if it is closing
	over    bool
}

// start takes the keys that the handshake has made.
func (c *channel) start(k *keys, a *sctp.Brief) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, msg := range c.queued {
		a.Send(0, nil, msg)
	}
	c.keys, c.sctp, c.queued = k, a, nil
	c.wake()
}

// post takes a packet that [isProtected].
func (c *channel) post(packet []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := steady()
	if c.over || len(c.mail) == mostMail || c.mailed > now+mailAhead {
		return
	}
	c.mail, c.mailed = append(c.mail, bytes.Clone(packet)), max(c.mailed, now)+mailEvery
	c.wake()
}

func (c *channel) Send(_ transport.Lane, msg []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.over:
	case c.sctp == nil:
		c.queued = append(c.queued, msg)
	case c.sctp.Buffered(0) < visitorBytes:
		c.sctp.Send(0, nil, msg)
		c.wake()
	}
}

// Buffered is 0, since Send keeps a lower limit than its callers would.
func (*channel) Buffered(transport.Lane) int { return 0 }

func (c *channel) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closeBy == 0 {
		c.closeBy = steady() + drainWait
		c.wake()
	}
}

// wake needs mu.
func (c *channel) wake() {
	c.wanted = true
	if !c.running && c.sctp != nil {
		c.running = true
		go c.run()
	}
}

func (c *channel) run() {
	room := buffers.Get().(*[2][udp.MaxPacket]byte)
	defer buffers.Put(room)
	for {
		for _, m := range c.read(room[0][:]) {
			c.deliver(m.Data)
		}
		for datagram := c.next(room); len(datagram) > 0; datagram = c.next(room) {
			c.write(datagram)
		}
		switch c.rest() {
		case finished:
			c.ended()
			return
		case idle:
			return
		}
	}
}

// read opens the mail.
func (c *channel) read(buffer []byte) (messages []sctp.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, packet := range c.mail {
		for !c.over && isProtected(packet) {
			record := packet[:min(len(packet), recordLen(packet))]
			packet = packet[len(record):]
			content, genuine := c.keys.open(buffer, record)
			if !genuine {
				break
			}
			err := io.EOF
			if record[0] == applicationData {
				messages, err = c.sctp.Receive(steady(), content, messages)
			}
			c.over = err != nil // which is not answered
		}
	}
	c.mail, c.wanted = nil, false
	return messages
}

// next returns a datagram that is ready to leave, or nothing. Short packets of SCTP share one.
func (c *channel) next(room *[2][udp.MaxPacket]byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	const short = 100
	now, datagram := steady(), room[1][:0]
	if !c.over && c.closeBy != 0 && (now >= c.closeBy || c.sctp.Buffered(0) == 0) {
		c.over = true
		return c.keys.seal(datagram, alertRecord, closeNotify)
	}
	for !c.over && len(datagram) < short {
		packet := c.sctp.Poll(now, room[0][:0])
		if packet == nil {
			break
		}
		record := c.keys.seal(datagram[len(datagram):], applicationData, packet)
		datagram = datagram[:len(datagram)+len(record)]
	}
	return datagram
}

// outlook is what a channel's goroutine has left to do.
type outlook uint8

const (
	working outlook = iota
	idle
	finished
)

// rest sets the timer, or frees a channel that is over.
func (c *channel) rest() outlook {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.over {
		c.setTimer(mesh.Never)
		c.keys, c.sctp, c.mail = nil, nil, nil
		return finished
	}
	if c.wanted {
		return working
	}
	at := c.sctp.NextWake()
	if c.closeBy != 0 {
		at = min(at, c.closeBy)
	}
	c.running = false
	c.setTimer(at)
	return idle
}

// setTimer needs mu.
func (c *channel) setTimer(at mesh.Time) {
	if c.timer != nil {
		c.timer.Stop()
	}
	if at != mesh.Never {
		c.timer = time.AfterFunc(at-steady(), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.wake()
		})
	}
}
