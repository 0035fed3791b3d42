package httpd

import (
	"bufio"
	"net/http"
	"strconv"
	"sync"
	"time"

	"layermesh/internal/network/node"
)

const (
	// batchLen is the most that goes to the kernel at once: four records of TLS, with their overhead.
	batchLen = 4 * (16<<10 + 64)
	// exchangeLen covers a reply's headers, and the next request.
	exchangeLen = 2048
	// Each preferred reply lets its source open one connection ahead of others within welcomeFor, up to as many as a browser opens.
	welcomeFor  = 10 * time.Second
	mostWelcome = 6 * welcomeFor
)

var batches = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchLen) }}

// Send writes a whole body. TLS would make a system call for each of its records, so they are gathered first.
// It returns how much was written.
func Send(w http.ResponseWriter, r *http.Request, body []byte) int {
	if w.Header().Set("Content-Length", strconv.Itoa(len(body))); r.Method == http.MethodHead {
		return 0
	}
	if c := connOf(r); c != nil && len(body) > quantum && r.ProtoMajor == 1 {
		c.gather(true)
		defer c.gather(false)
		defer http.NewResponseController(w).Flush()
	}
	n, _ := w.Write(body) // a client that has gone needs no answer
	return n
}

// gather begins or ends a batch.
func (c *conn) gather(begin bool) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if begin {
		c.batch = batches.Get().(*bufio.Writer)
		c.batch.Reset(unbatched{c})
		return
	}
	if c.batch.Flush() != nil {
		c.Close() // TLS has been told that these were written
	}
	c.batch.Reset(nil)
	batches.Put(c.batch)
	c.batch = nil
}

// Prefer lets a reply of so many bytes go before all others, and the connection's next request too. A share by
// source shrinks with every stranger, and so can keep no promise. The caller must leave some upload over.
func Prefer(r *http.Request, bytes int) {
	if c := connOf(r); c != nil {
		c.gate.mu.Lock()
		defer c.gate.mu.Unlock()
		c.preferred = bytes + bytes/8 + exchangeLen // with the overhead of TLS and TCP
		c.gate.lanes.welcome.Add(node.Now(), c.source, welcomeFor, mostWelcome)
	}
}

// A Transfer is a reply on its way.
type Transfer struct {
	conn     *conn
	at, ends int64 // places in what is written to that
}

// Track follows a reply of so many bytes, which is about to be written.
func Track(r *http.Request, bytes int) *Transfer {
	t := &Transfer{conn: connOf(r)}
	if t.conn != nil {
		t.at = t.conn.payload.Load()
		t.ends = t.at + int64(bytes)
	}
	return t
}

// Progress returns how many more of its bytes the client has acknowledged. If the kernel does not say, it goes by what that has accepted.
func (t *Transfer) Progress() (bytes int, ended bool) {
	c := t.conn
	if c == nil {
		return 0, true
	}
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	if c.state != released {
		c.countDelivered()
	}
	before := t.at
	t.at = min(max(t.at, c.delivered), t.ends)
	return int(t.at - before), t.at == t.ends || c.state == released
}

// Abort ends its connection, and loses whatever has yet to leave.
func (t *Transfer) Abort() {
	if c := t.conn; c != nil {
		c.gate.mu.Lock()
		defer c.gate.mu.Unlock()
		c.abort()
	}
}
