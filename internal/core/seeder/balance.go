package seeder

// After a failover one member of a group may have all the children, and one that has come back has none. A tracker refers
// only its visitors, who are few in a settled audience. So a member that has room says so, and a crowded one sends children on.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
)

const (
	// VacancyEvery is how often the other members are to be told of one. It is forgotten after vacancyLife.
	VacancyEvery = 250 * time.Millisecond
	vacancyLife  = 2 * VacancyEvery
	// A viewer that has been heard shows for reachedFor that viewers can reach this member. A child speaks at least that often.
	reachedFor = 2500 * time.Millisecond
	// A member is crowded if a child would have crowdedBy times its share at another.
	crowdedBy = 1.5
	// It then sends on one in surplusDivisor of its surplus, since others may do the same, and no more than mostSentOn.
	surplusDivisor = 4
	mostSentOn     = 6
	// They have moveTime to arrive. Some viewers may be unable to reach that member, so the time doubles while none does, up to mostMoveTime.
	moveTime     = time.Second
	mostMoveTime = 30 * time.Second
)

// balance is what a member knows of the room at the others.
type balance struct {
	vacancy float64   // the best share on offer
	heard   mesh.Time // when that was
	tried   float64   // the vacancy when children were last sent on
	wait    time.Duration
	next    mesh.Time
}

// Vacancy returns the share of the upload that one more child would have, and whether to tell the other members.
// The share is 0 until a viewer has reached this member, which may be behind a firewall. They then send no child on at all,
// since one tries each member in turn, and would lose the picture while it tried this one.
func (s *Seeder) Vacancy(now mesh.Time) (share float64, tell bool) {
	have := len(s.server.Children())
	if s.Withdrawn || have == 0 || now-s.absence.heard > reachedFor {
		return 0, !s.Withdrawn
	}
	children := s.strangers()
	return s.line.upload / float64(have+1), s.wantsMore(now, children) && len(children) < s.line.affordable()
}

// HearVacancy takes another member's.
func (s *Seeder) HearVacancy(now mesh.Time, share float64) {
	switch b := &s.balance; {
	case share == 0:
		b.next = max(b.next, now+moveTime)
	case share >= b.vacancy || now-b.heard > vacancyLife:
		b.vacancy, b.heard = share, now
	}
}

// sendOn hangs up on some children if this member is crowded. With no Dismiss, each tries the next member.
func (s *Seeder) sendOn(now mesh.Time) {
	b := &s.balance
	if now < b.next || b.vacancy == 0 || now-b.heard > vacancyLife {
		return
	}
	have, fair := float64(len(s.server.Children())), s.line.upload/b.vacancy
	busy := now-s.busyAt < s.cfg.Format.Segment
	if !busy || have <= crowdedBy*fair {
		b.wait = 0
		return
	}
	if b.vacancy < b.tried {
		b.wait = 0
	}
	b.wait = min(max(2*b.wait, moveTime), mostMoveTime)
	b.tried, b.next = b.vacancy, now+b.wait
	for range min(1+int(have-fair)/surplusDivisor, mostSentOn) {
		s.sendOnLast(sparingRoots(s.strangers()))
	}
}

// sendOnLast chooses the child that came last, so that those who have served longest keep their places.
func (s *Seeder) sendOnLast(children []*serving.Child) {
	if len(children) == 0 {
		return
	}
	last := slices.MaxFunc(children, bySince).Addr
	s.server.Forget(last)
	s.up.Hangup(last)
}
