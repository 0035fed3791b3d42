package ledger

import (
	"maps"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// signer makes all that is announced. It signs from the committed state alone, so a
// leader that has been deposed has nothing new to sign, and every member makes the same bytes.
type signer struct {
	cfg  Config
	host Host

	at        uint64 // the entry that the last look was after
	manifests map[uint32]*stream.Manifest
	paused    mesh.Time
	posted    [stream.Topics]uint64
}

// publish gives the host whatever is committed, is still of use, and has not been given.
func (g *signer) publish(now mesh.Time, b *book) {
	if g.at == b.at {
		return
	}
	s := &b.now
	if g.at = b.at; g.manifests == nil {
		g.manifests = map[uint32]*stream.Manifest{}
	}
	maps.DeleteFunc(g.manifests, func(seq uint32, _ *stream.Manifest) bool {
		_, held := s.find(seq)
		return !held
	})
	live := s.live()
	for i, r := range live {
		// The newest may never have been announced, nor those that were committed with it, and their numbers must be seen to be used.
		newest := live[len(live)-1].Mark == s.Last && !slices.ContainsFunc(live[i+1:], func(later record) bool { return !later.Ahead })
		if video, held := b.videos[r.file()]; held && g.manifests[r.Seq] == nil && (r.Due > now || newest && !s.Doubt) {
			g.announce(s.Format, r, video)
		}
	}
	if s.Paused > g.paused && s.Floor > now {
		g.paused = s.Paused
		g.host.Notify(stream.Notice{At: s.Paused, Until: s.Floor, Clock: s.Format.Clock, Newest: s.Last}.Sign(g.cfg.Key, g.cfg.Name))
	}
	for _, post := range s.Bulletins {
		if post.Topic < stream.Topics && post.Version != g.posted[post.Topic] {
			g.posted[post.Topic] = post.Version
			g.host.Post(stream.Bulletin{Topic: post.Topic, Version: post.Version, Body: post.Body}.Sign(g.cfg.Key, g.cfg.Name))
		}
	}
}

// announce signs a segment, after any places before it that have no video.
func (g *signer) announce(f stream.Format, r record, video []byte) {
	h := r.receipt(f).heading()
	if r.After != nil {
		for _, void := range r.After.voids(h.Format, r.Seq) {
			g.tell(void.Sign(g.cfg.Key, g.cfg.Name, make([][]byte, len(h.Format.Ladder))))
		}
	}
	g.manifests[r.Seq] = g.tell(r.sign(g.cfg, h, video))
}

func (g *signer) tell(seg stream.Segment, err error) *stream.Manifest {
	if err != nil {
		return nil // the leader logs nothing that cannot be signed
	}
	g.host.Announce(seg)
	return seg.Manifest
}
