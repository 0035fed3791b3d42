// Package recall saves the connections of an origin's children in a file, so that its next process can take them up.
package recall

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

// saveEvery is how new a child may be and yet be missed. That one connects afresh.
const saveEvery = time.Second

// Keeper keeps one endpoint's file. It never syncs that: no child waits as long as a machine takes to boot.
type Keeper struct {
	path     string
	loop     *node.Loop
	endpoint *transport.Endpoint
	log      *slog.Logger

	found      []transport.Kept // belongs to the loop
	stop, done chan struct{}
}

// Start takes what an earlier process left in a file, and begins to save there. Call it off the loop.
func Start(path string, loop *node.Loop, endpoint *transport.Endpoint, log *slog.Logger) *Keeper {
	k := &Keeper{path: path, loop: loop, endpoint: endpoint, log: log, found: take(path), stop: make(chan struct{}), done: make(chan struct{})}
	go k.run()
	return k
}

// take reads a file and deletes it, so that no keys are taken up twice. Without it, children only come back more slowly.
func take(path string) (kept []transport.Kept) {
	data, err := os.ReadFile(path)
	if errors.Join(err, os.Remove(path), json.Unmarshal(data, &kept)) != nil {
		return nil
	}
	return kept
}

// Recall calls the children back, unless it has already. Call it on the loop, once the origin can feed them.
func (k *Keeper) Recall(now mesh.Time) {
	k.endpoint.Recall(now, k.found)
	k.found = nil
}

func (k *Keeper) run() {
	defer close(k.done)
	for ticks, failing := time.Tick(saveEvery), false; ; {
		select {
		case <-ticks:
		case <-k.stop:
			return
		}
		var kept []transport.Kept
		k.loop.Do(func(mesh.Time) { kept = k.endpoint.Keep() })
		err := k.save(kept)
		if err != nil && !failing {
			k.log.Warn("cannot save the viewers' connections, so they will take longer to return after a restart", "why", err)
		}
		failing = err != nil
	}
}

func (k *Keeper) save(kept []transport.Kept) error {
	if len(kept) == 0 {
		_ = os.Remove(k.path) // there is usually none
		return nil
	}
	data, _ := json.Marshal(kept) // all its types can be
	if err := os.WriteFile(k.path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(k.path+".new", k.path)
}

// Close closes the endpoint. If the process is ending, the connections are left for the next. Call it off the loop.
func (k *Keeper) Close(ending bool) {
	close(k.stop)
	<-k.done
	var kept []transport.Kept
	k.loop.Do(func(mesh.Time) {
		if ending {
			kept = k.endpoint.Leave()
		} else {
			k.endpoint.Close()
		}
	})
	_ = k.save(kept) // any lasting failure has been logged
}
