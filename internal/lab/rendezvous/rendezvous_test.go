package rendezvous

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

const (
	hosts = 5
	wait  = time.Minute
)

// cluster is a set of hosts on pipes and the test's virtual clock.
type cluster struct {
	t    *testing.T
	mu   sync.Mutex
	up   map[int]*Member
	ends map[int][]net.Conn
}

func inCluster(t *testing.T, test func(c *cluster)) {
	bubble.Test(t, func(t *testing.T) {
		c := &cluster{t: t, up: map[int]*Member{}, ends: map[int][]net.Conn{}}
		test(c)
		for rank := range hosts {
			c.destroy(rank)
		}
	})
}

func (c *cluster) call(_ context.Context, from, to int) (net.Conn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.up[to] == nil {
		return nil, errors.New("refused")
	}
	near, far := net.Pipe()
	c.ends[to] = append(c.ends[to], far)
	go c.up[to].Serve(from, far)
	return near, nil
}

func (c *cluster) destroy(rank int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.up, rank)
	for _, conn := range c.ends[rank] {
		conn.Close()
	}
}

// start boots the given hosts, and returns what each agreed on, or nil.
func (c *cluster) start(ranks ...int) []*Run {
	runs := make([]*Run, len(ranks))
	var wg sync.WaitGroup
	for i, rank := range ranks {
		m := New(Config{Rank: rank, Hosts: hosts, Needed: hosts - 1, Wait: wait, Call: func(ctx context.Context, to int) (net.Conn, error) {
			return c.call(ctx, rank, to)
		}})
		c.mu.Lock()
		c.up[rank] = m
		c.mu.Unlock()
		wg.Go(func() { runs[i], _ = m.Agree(c.t.Context(), func() bool { return true }) })
	}
	wg.Wait()
	return runs
}

func (c *cluster) wantOneRun(runs []*Run) {
	c.t.Helper()
	for _, r := range runs {
		if r == nil || r.ID != runs[0].ID || r.Now() != runs[0].Now() || !r.Epoch.Equal(runs[0].Epoch) {
			c.t.Fatalf("%+v and %+v differ", r, runs[0])
		}
	}
}

// wantGathered has every host that is up hand in, and all parts end on one.
func (c *cluster) wantGathered(on int) {
	want := slices.Sorted(maps.Keys(c.up))
	var wg sync.WaitGroup
	for rank, m := range c.up {
		wg.Go(func() {
			parts, err := m.HandIn(c.t.Context(), []byte{byte(rank)})
			got := slices.Sorted(maps.Keys(parts))
			if err != nil || rank == on && !slices.Equal(got, want) || rank != on && len(got) > 0 {
				c.t.Errorf("host %d holds %v, %v", rank, got, err)
			}
		})
	}
	wg.Wait()
}

func TestAllPresentStartAtOnce(t *testing.T) {
	inCluster(t, func(c *cluster) {
		began := time.Now()
		runs := c.start(0, 1, 2, 3, 4)
		c.wantOneRun(runs)
		if runs[0].Now() >= 0 || time.Since(began) > time.Second {
			t.Errorf("took %v, and the clock shows %v", time.Since(began), runs[0].Now())
		}
		if c.up[3].Tell(c.t.Context(), []byte("well"), time.Second) != nil {
			t.Error("host 3 coordinates")
		}
		if news := c.up[0].Tell(c.t.Context(), nil, time.Second); string(news[3]) != "well" {
			t.Errorf("the coordinator has %v", news)
		}
		c.wantGathered(0)
	})
}

func TestAnyHostMayBeLateOrRestarted(t *testing.T) {
	for late := range hosts - 1 {
		inCluster(t, func(c *cluster) {
			runs := c.start(slices.Delete([]int{0, 1, 2, 3, 4}, late, late+1)...)
			time.Sleep(time.Minute)
			c.destroy(4)
			c.wantOneRun(append(runs, c.start(late, 4)...))
			c.wantGathered(0)
		})
	}
}

func TestTheRecordIsGatheredWithoutLostHosts(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.start(0, 1, 2, 3, 4)
		c.destroy(0)
		c.destroy(1)
		c.wantGathered(2)
	})
}

func TestNothingStartsWithoutTheNeededHost(t *testing.T) {
	inCluster(t, func(c *cluster) {
		if runs := c.start(0, 1, 2, 3); slices.ContainsFunc(runs, func(r *Run) bool { return r != nil }) {
			t.Errorf("started: %v", runs)
		}
	})
}
