package member_test

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/member"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// Otherwise a group's trackers would take three times the upload of one, and take it from seeding.
func TestAGroupAsksNoMoreViewersBackThanOneOriginDoes(t *testing.T) {
	if one, three := longestAway(t, 1), longestAway(t, 3); three < one*3/4 {
		t.Errorf("one origin sends this audience away for up to %v, and a group for up to %v", one, three)
	}
}

// longestAway has 20,000 viewers come to a group's trackers in turn, and returns the longest that any is told to wait.
func longestAway(t *testing.T, size int) (longest time.Duration) {
	f, group := &fixture{Scene: script.NewScene(t), show: script.Final()}, make([]*member.Member, size)
	var list servers.List
	for i := range size {
		list.Servers = append(list.Servers, servers.Server{Slot: mesh.Tracker(i), Role: servers.Member, Address: fmt.Sprint("https://example.org/", i)})
	}
	for i := range group {
		share := func(msg []byte) {
			for k := 1; k < size; k++ {
				group[(i+k)%size].Shared(f.Now, msg)
			}
		}
		group[i] = member.New(f.Now, member.Config{
			Seeder:  seeder.Config{Stream: f.show.Identity, Format: f.show.Format, Upload: 60 * mesh.Mbps},
			Tracker: tracker.Config{Stream: f.show.Identity, Share: share},
		}, f.Scene, f.Scene, f.Rand)
		group[i].Post(f.Now, stream.Bulletin{Topic: stream.Servers, Version: 1, Body: list.Encode()}.Sign(f.show.PrivateKey(), f.show.Name))
	}
	for i := range 20_000 {
		f.Now, f.Member = f.Now+time.Millisecond/2, group[i%size]
		f.Wake(f.Now)
		longest = max(longest, f.hello(script.Crowd+mesh.Addr(i), wire.Hello{Upload: 1e5}).ComeBack)
	}
	return longest
}
