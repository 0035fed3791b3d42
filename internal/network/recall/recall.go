// Package recall saves the connections of an origin's children in a file, so that its next process can take them up.
package recall

import (
	"log/slog"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

// saveEvery is how new a child may be and yet be missed. That one connects afresh.
const saveEvery = time.Second

// Endpoint is the origin's [transport.Endpoint].
type Endpoint interface {
	Recall(mesh.Time, []transport.Kept)
	Keep() []transport.Kept
	Leave() []transport.Kept
	Close()
}

// Keeper keeps one endpoint's file. Only its own goroutine touches the disk, which may hang.
type Keeper struct {
	file     File
	loop     *node.Loop
	endpoint Endpoint
	log      *slog.Logger

	// Recall has the children called back, unless they have been. Call it once the origin can feed them.
	Recall func()

	closed  bool // belongs to the loop
	serving chan struct{}
	last    chan []transport.Kept // what Close leaves
	done    chan struct{}
}

// Start returns a keeper that does nothing until Recall.
func Start(file File, loop *node.Loop, endpoint Endpoint, log *slog.Logger) *Keeper {
	k := &Keeper{
		file: file, loop: loop, endpoint: endpoint, log: log,
		serving: make(chan struct{}), last: make(chan []transport.Kept, 1), done: make(chan struct{}),
	}
	k.Recall = sync.OnceFunc(func() { close(k.serving) })
	go k.run()
	return k
}

func (k *Keeper) run() {
	defer close(k.done)
	select {
	case <-k.serving:
	case <-k.last:
		return // an earlier process's file is left for the next
	}
	found := k.file.take()
	k.whileOpen(func(now mesh.Time) { k.endpoint.Recall(now, found) })
	for ticks, failing := time.Tick(saveEvery), false; ; {
		var kept []transport.Kept
		k.whileOpen(func(mesh.Time) { kept = k.endpoint.Keep() })
		err := k.file.save(kept)
		if err != nil && !failing {
			k.log.Warn("cannot save the viewers' connections, so they will take longer to return after a restart", "why", err)
		}
		failing = err != nil
		select {
		case <-ticks:
		case kept = <-k.last:
			_ = k.file.save(kept) // any lasting failure has been logged
			return
		}
	}
}

// whileOpen runs f on the loop, unless the endpoint has been closed.
func (k *Keeper) whileOpen(f func(mesh.Time)) {
	k.loop.Do(func(now mesh.Time) {
		if !k.closed {
			f(now)
		}
	})
}

// Close closes the endpoint. If the process is ending, it then waits to leave the connections for the next. Call it off the loop.
func (k *Keeper) Close(ending bool) {
	var kept []transport.Kept
	k.loop.Do(func(mesh.Time) {
		k.closed = true
		if ending {
			kept = k.endpoint.Leave()
		} else {
			k.endpoint.Close()
		}
	})
	k.last <- kept
	if ending {
		<-k.done
	}
}
