package visit

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// suspectFor is how long a tracker that has failed to answer loses its turns.
const suspectFor = 30 * time.Second

// rota takes the trackers in turn. That spreads the viewers over them, and has each
// tracker name viewers who came through the others, so that the audience is one mesh.
type rota struct {
	posts []post
	last  mesh.Addr
}

type post struct {
	addr    mesh.Addr
	spare   bool      // the link names it, but the signed list does not
	visited bool      // it has been sent a Hello
	suspect mesh.Time // until when
}

func newRota(trackers int, rng *rand.Rand) rota {
	var posts []post
	for i := range trackers {
		posts = append(posts, post{addr: mesh.Tracker(i)})
	}
	return rota{posts, mesh.Tracker(rng.IntN(max(trackers, 1)))}
}

func (r *rota) index(addr mesh.Addr) int {
	return slices.IndexFunc(r.posts, func(p post) bool { return p.addr == addr })
}

func (r *rota) replace(listed, spare []mesh.Addr) {
	var posts []post
	for i, addr := range slices.Concat(listed, spare) {
		posts = append(posts, post{addr: addr, spare: i >= len(listed)})
		if old := r.index(addr); old >= 0 {
			posts[i].visited, posts[i].suspect = r.posts[old].visited, r.posts[old].suspect
		}
	}
	r.posts = posts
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

// begin makes it a tracker's turn.
func (r *rota) begin(addr mesh.Addr) {
	if i := r.index(addr); i >= 0 {
		r.last = r.posts[(i+len(r.posts)-1)%len(r.posts)].addr
	}
}

// serves reports whether a tracker has turns. A spare has them only while all the listed ones are suspect.
func (r *rota) serves(now mesh.Time, p post) bool {
	return !p.spare || !slices.ContainsFunc(r.posts, func(q post) bool { return !q.spare && now >= q.suspect })
}

// all counts the trackers, and len those that have turns.
func (r *rota) all() int { return len(r.posts) }

func (r *rota) len(now mesh.Time) (n int) {
	for _, p := range r.posts {
		if r.serves(now, p) {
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
	r.last = r.after(now, r.last, tries < r.len(now))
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
	from := r.index(addr)
	for i := range r.posts {
		if p := r.posts[(from+1+i)%len(r.posts)]; r.serves(now, p) && (!choosy || now >= p.suspect) {
			return p.addr
		}
	}
	if choosy {
		return r.after(now, addr, false)
	}
	return addr
}
