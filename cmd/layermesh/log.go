package main

import (
	"bytes"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// mostUnread is how many lines may wait for the log's reader: hours of them, at the usual level. Later ones are dropped.
	mostUnread = 1 << 14
	// lastWords is how long a program that is ending waits for that reader.
	lastWords = 5 * time.Second
)

// serverLog is where servers and encoders log.
var serverLog = newLogQueue(os.Stderr)

// logQueue never makes its writer wait, so a reader that stalls or goes away costs only the log.
type logQueue struct {
	writes chan func()
	out    io.Writer
	start  sync.Once
}

func newLogQueue(out io.Writer) *logQueue {
	return &logQueue{writes: make(chan func(), mostUnread), out: out}
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.start.Do(func() {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // which would otherwise end the program
		go func() {
			for write := range q.writes {
				write()
			}
		}()
	})
	line = bytes.Clone(line)
	select {
	case q.writes <- func() { q.out.Write(line) }: // there is nowhere to report a failure
	default:
	}
	return len(line), nil
}

// flush waits a little for what has been queued to be written.
func (q *logQueue) flush() {
	unused := false
	if q.start.Do(func() { unused = true }); unused {
		return
	}
	done := make(chan struct{})
	go func() { q.writes <- func() { close(done) } }()
	select {
	case <-done:
	case <-time.After(lastWords):
	}
}
