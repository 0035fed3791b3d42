package ledger

import (
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/programme"
)

// Raft trusts its disks, but a member cannot tell that its own is an old image. So after every start,
// a member does not run raft until it has caught up:
//
//	Hear from every member, or from a majority that are running, with the leader among them.
//	Take the fullest of their logs and your own, and the highest of their terms, in which you cast no vote.
//
// Whatever this member once acknowledged is on a majority of disks, or on the leader's, and only a minority are
// old. So it is in that log. A vote that it cast and forgot may still be on its way to a candidate, so each
// member that answers changes its token, and gives no vote to a candidate who stood before that.

const (
	// chaseEvery is how often a member asks whether the copy that it is waiting for has been lost. A second copy would only hold up what follows.
	chaseEvery = time.Second
	// mostCopied is how much video comes with it, newest first. That is all of it, unless the delay is of minutes.
	mostCopied = MaxMessageLen * 3 / 4
)

// catchUp is a member's progress toward that.
type catchUp struct {
	asked   string // for its log
	askedAt mesh.Time
	attempt uint64
	lost    bool     // the copy has been
	least   position // that the log must have reached
	term    uint64   // the highest that anyone had
	saving  bool     // the log is in hand, and not yet on the disk
	doubts  bool     // most disks are blank or copies
	outside bool     // the fullest log does not name this member
	misfit  error    // its settings are not the group's
}

// enough reports whether the answers, which include this member's own, show all that it can have forgotten.
func enough(answers map[string]*beacon, members []string, term uint64) bool {
	answered, running, leader := 0, 0, false
	for _, m := range members {
		if a := answers[m]; a != nil {
			answered++
			if a.Running {
				running, leader = running+1, leader || a.Leads && a.Term == term
			}
		}
	}
	return answered == len(members) || running >= majority(members) && leader
}

// fullest returns who has the fullest log, and the highest term of its epoch. Of equal logs, the one that is furthest applied wins.
func fullest(answers map[string]*beacon, self string) (who string, term uint64) {
	who = self
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		log, best := answers[address].Log, answers[who].Log
		if order := log.compare(best); order > 0 || order == 0 && log.Applied > best.Applied {
			who = address
		}
	}
	for _, a := range answers {
		if a.Log.Epoch == answers[who].Log.Epoch {
			term = max(term, a.Term)
		}
	}
	return who, term
}

// catchUp takes the next step that the answers so far allow.
func (m *member) catchUp(now mesh.Time) {
	c := &m.catching
	if c.saving {
		return
	}
	answers := m.peers.answers(now, m.boot)
	for address, p := range m.peers {
		if answers[address] == nil && m.alone() && m.book.outgrownBy(p.beacon, address, m.self) {
			return // its own answer would be enough
		}
	}
	answers[m.self] = new(m.beacon(now))
	known := slices.Concat(m.listed(), m.book.now.Members)
	keepToLineage(answers, slices.Concat(known, successors(answers, known, m.self)))
	who, term := fullest(answers, m.self)
	best := answers[who]
	if best.Log.Last == 0 {
		m.found(now, answers)
		return
	}
	if c.outside, c.misfit = !slices.Contains(best.Members, m.self), m.wants.misfit(best.Fixed, best.Members, m.peers, false); c.outside || c.misfit != nil {
		return
	}
	// The rest are given a moment, since they could show that every one of the majority's disks is old.
	together := now > m.began+answerLife && slices.Contains(append([]string{m.self}, m.parted.Witnesses...), who) && m.parted.mutual(answers, m.self)
	if m.parted.vouched(answers, answers[m.self]) || together {
		m.lag = lag{{best.Log.Applied, now - behindAfter - 1}} // raft brings it the rest, and until then it is behind
		m.adopt(now, m.book.Term)
		return
	}
	if !enough(answers, best.Members, term) || !enough(answers, best.Next, term) {
		return
	}
	if len(best.Members) == 1 && (best.Log.Epoch < m.latestEpoch || !enough(answers, m.listed(), term)) || !c.mayTake(m.self, answers, best) {
		return
	}
	if who == m.self {
		m.adopt(now, term)
	} else if !c.lost && m.peers.inTouch(now, c.asked) {
		if now >= c.askedAt+chaseEvery {
			c.askedAt = now
			m.host.Send(c.asked, Quick, pack([]byte{kindFetch}, fetch{Boot: m.boot, Chase: c.attempt}))
		}
	} else if m.peers.inTouch(now, who) {
		if c.asked == "" { // what was enough once stays so, and a copy that is slow to come is still good
			c.least, c.term = best.Log, term
		}
		c.asked, c.askedAt, c.attempt, c.lost = who, now, c.attempt+1, false
		m.host.Send(who, Quick, pack([]byte{kindFetch}, fetch{Boot: m.boot, Has: slices.Sorted(maps.Keys(m.book.videos))}))
	}
}

// listed returns this member, and those in its settings whom its log has not ruled out.
// A disk that says that it is alone may be from before they formed a group, so they must answer too.
func (m *member) listed() []string {
	all := slices.DeleteFunc(append(slices.Clone(m.seeds), m.self), func(address string) bool {
		return address != m.self && slices.Contains(m.book.now.Former, address)
	})
	slices.Sort(all)
	return slices.Compact(all)
}

// found begins the log of a group whose disks are all blank. One member does, so that there is only one beginning.
func (m *member) found(now mesh.Time, answers map[string]*beacon) {
	if m.catching.outside = !slices.Contains(m.seeds, m.self); m.seeds[0] != m.self || !enough(answers, m.seeds, 0) {
		return
	}
	isNew := slices.ContainsFunc(m.seeds, func(address string) bool { return answers[address].New })
	waits := programme.Programme{Held: slices.ContainsFunc(m.seeds, func(address string) bool { return answers[address].OffAir })}
	first := state{Lineage: m.boot, Members: m.seeds, Novices: m.seeds, Programme: waits}
	if !isNew {
		first.Doubt, first.Doubts = true, 1
	}
	m.book.restart(first, 1, 1)
	m.book.Term, m.dirty, m.suspect = max(m.book.Term, 1), true, false
	m.catchUp(now)
}

// adopt ends the catching up, once the book is on the disk.
func (m *member) adopt(now mesh.Time, term uint64) {
	m.dirty = m.dirty || m.suspect || term > m.book.Term
	if m.suspect = false; m.catching.doubts {
		m.book.putInDoubt()
	}
	m.book.Term, m.book.Vote = max(term, m.book.Term), raftID(m.self)
	m.catching = catchUp{saving: true}
	m.afterSaving(func(now mesh.Time) { m.run(now) })
}

// copyFor returns the answer to a fetch.
func (b *book) copyFor(wanted fetch) []byte {
	if wanted.Chase != 0 {
		return pack([]byte{kindCopy}, copied{For: wanted.Boot, Chase: wanted.Chase})
	}
	c, room := copied{For: wanted.Boot, Book: *b}, mostCopied
	c.Book.Commit = b.at
	var videos [][]byte
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(b.videos))) {
		video := b.videos[name]
		if len(video) <= room && !slices.Contains(wanted.Has, name) {
			room -= len(video)
			videos, c.Files, c.Sizes = append(videos, video), append(c.Files, name), append(c.Sizes, len(video))
		}
	}
	return pack([]byte{kindCopy}, c, videos...)
}

func (m *member) receiveCopy(now mesh.Time, data []byte) {
	var c copied
	tail, err := unpack(data, &c)
	parts, ok := cut(tail, c.Sizes)
	if err != nil || !ok || len(parts) != len(c.Files) || c.For != m.boot || m.catching.asked == "" {
		return
	} else if !c.Book.valid() {
		m.catching.lost = m.catching.lost || c.Chase == m.catching.attempt
		return
	}
	videos := maps.Clone(m.book.videos)
	for i, name := range c.Files {
		videos[name] = parts[i]
	}
	c.Book.open(m.book.keep, videos)
	if c.Book.position().compare(m.catching.least) < 0 || !slices.Contains(c.Book.now.Members, m.self) {
		m.catching = catchUp{} // the other has lost its own disk meanwhile, or the group has changed
		return
	}
	*m.book, m.dirty = c.Book, true
	m.adopt(now, m.catching.term)
}
