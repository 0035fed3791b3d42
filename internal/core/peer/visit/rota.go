package visit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// suspectFor is how long a tracker that has failed to answer loses its turns.
const suspectFor = 30 * time.Second

// rota takes the trackers in turn. That spreads the viewers over them, and has each
// tracker name viewers who came through the others, so that the audience is one mesh.
//
// Visits that come of a viewer's own need grow with the audience. So those go to the lone
// trackers first, which can be added to, and leave the members' upload for video.
type rota struct {
	posts   []post
	members []mesh.Addr
	last    mesh.Addr
	begun   bool // the one after that has been called already
}

type post struct {
	addr    mesh.Addr
	spare   bool      // the link names it, but the signed list does not
	visited bool      // it has been sent a Hello
	suspect mesh.Time // until when
	leave   mesh.Time // when to hang up on it, or 0
}

func newRota(trackers, members int, rng *rand.Rand) rota {
	var all []mesh.Addr
	for i := range trackers {
		all = append(all, mesh.Tracker(i))
	}
	if members >= trackers {
		members = 0
	}
	r := rota{last: mesh.Tracker(members + rng.IntN(max(trackers-members, 1)))}
	r.replace(all, nil, all[:members])
	return r
}

func (r *rota) index(addr mesh.Addr) int {
	return slices.IndexFunc(r.posts, func(p post) bool { return p.addr == addr })
}

func (r *rota) replace(listed, spare, members []mesh.Addr) {
	var posts []post
	for i, addr := range slices.Concat(listed, spare) {
		posts = append(posts, post{addr: addr, spare: i >= len(listed)})
		if old := r.index(addr); old >= 0 {
			posts[i].visited, posts[i].suspect, posts[i].leave = r.posts[old].visited, r.posts[old].suspect, r.posts[old].leave
		}
	}
	r.posts, r.members = posts, members
}

func (r *rota) suspect(now mesh.Time, addr mesh.Addr) {
	if i := r.index(addr); i >= 0 {
		r.posts[i].suspect = now + suspectFor
	}
}

func (r *rota) trust(addr mesh.Addr) {
	if i := r.index(addr); i >= 0 {
		r.posts[i].suspect = 0
	}
}

func (r *rota) leaveAt(addr mesh.Addr, at mesh.Time) {
	if i := r.index(addr); i >= 0 {
		r.posts[i].leave = at
	}
}

// outstayed returns one that it is time to hang up on, or 0.
func (r *rota) outstayed(now mesh.Time) mesh.Addr {
	return r.next(0, func(p post) bool { return p.leave != 0 && now >= p.leave })
}

// begin makes it a tracker's turn.
func (r *rota) begin(addr mesh.Addr) {
	if i := r.index(addr); i >= 0 {
		r.last, r.begun = r.posts[(i+len(r.posts)-1)%len(r.posts)].addr, true
	}
}

// serves reports whether a tracker has turns. A spare has them only while all the listed ones are suspect.
func (r *rota) serves(now mesh.Time, p post) bool {
	return !p.spare || !slices.ContainsFunc(r.posts, func(q post) bool { return !q.spare && now >= q.suspect })
}

// all counts the trackers, and len those that have turns.
func (r *rota) all() int { return len(r.posts) }

func (r *rota) len(now mesh.Time) int { return r.count(func(p post) bool { return r.serves(now, p) }) }

func (r *rota) count(which func(post) bool) (n int) {
	for _, p := range r.posts {
		if which(p) {
			n++
		}
	}
	return n
}

// take returns the tracker whose turn it is, given how many Hellos have not met the viewer's need.
// After a round of those, the suspects are tried too: the rest may answer, and yet know nobody.
//
// A viewer that needs nothing calls once on each spare. That may be a second origin with the same key,
// which signs a list of its own. Neither gives way until their audiences have met.
func (r *rota) take(now mesh.Time, tries int, needy bool) mesh.Addr {
	lone := func(p post) bool { return !p.spare && now >= p.suspect && !slices.Contains(r.members, p.addr) }
	if needy && !r.begun && tries < r.count(lone) {
		r.last = r.next(r.last, lone)
	} else {
		r.last, r.begun = r.after(now, r.last, tries < r.len(now)), false
	}
	if i := slices.IndexFunc(r.posts, func(p post) bool { return p.spare && !p.visited }); i >= 0 && !needy && tries == 0 {
		r.last = r.posts[i].addr
	}
	if i := r.index(r.last); i >= 0 {
		r.posts[i].visited = true
	}
	return r.last
}

// after returns the next that has turns, or the same if there is none. If choosy, it passes over suspects where it can.
func (r *rota) after(now mesh.Time, addr mesh.Addr, choosy bool) mesh.Addr {
	trusted := r.next(addr, func(p post) bool { return choosy && r.serves(now, p) && now >= p.suspect })
	return cmp.Or(trusted, r.next(addr, func(p post) bool { return r.serves(now, p) }), addr)
}

// next returns the first after a tracker that will do, or 0.
func (r *rota) next(addr mesh.Addr, willDo func(post) bool) mesh.Addr {
	from := r.index(addr)
	for i := range r.posts {
		if p := r.posts[(from+1+i)%len(r.posts)]; willDo(p) {
			return p.addr
		}
	}
	return 0
}
