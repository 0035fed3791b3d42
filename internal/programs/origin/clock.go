package origin

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
)

// Viewers play by the broadcast's clock, which is the machine's as it stood when the
// broadcast began. No step of the machine's moves a running origin's, and none must move it at a restart.

const (
	// clockFile says when the machine was booted, by the broadcast's clock.
	clockFile = "clock"
	// clockNoise is less than anyone would notice, and more than two readings of one clock differ by.
	clockNoise = 20 * time.Millisecond
)

// bootID names the count that [node.Booted] refers to, or is "" if the system does not say.
func bootID() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a container may count from elsewhere
	return strings.Join(strings.Fields(string(id)+string(offsets)), " ")
}

const clockFormat = "%q %d"

// clockStep returns how far the clock must move to be that of the last origin on this
// folder, which got as far as last. It is 0 if the machine has been booted since.
func clockStep(dir *store.Dir, last publish.Receipt) time.Duration {
	var id string
	var booted mesh.Time
	text, _ := dir.Read(clockFile) // without it, the machine's clock is all there is
	if _, err := fmt.Sscanf(string(text), clockFormat, &id, (*int64)(&booted)); err != nil || id == "" || id != bootID() {
		return 0
	}
	step := booted - node.Booted()
	if last.Seq == 0 || node.Now()+step > last.Due+ingest.ClockMemory {
		return 0
	}
	return step
}

// ErrStartAgain ends an origin that has had to set its clock, which nothing that is running could bear.
var ErrStartAgain = errors.New("the origin has set its clock by the encoder's, and must be started again")

// noteClock tells the next origin of a move that is about to be made, which may be none.
func (s *Server) noteClock(dir *store.Dir, by time.Duration) {
	if by.Abs() >= clockNoise {
		s.log.Warn("the machine's clock is not the broadcast's, which is kept until another begins", "moved_by", by.Round(time.Millisecond))
	}
	// An origin must start on a full disk, to serve what it has.
	if err := (folder{Dir: dir}).note(clockFile, fmt.Sprintf(clockFormat, bootID(), int64(node.Booted()+by))); err != nil {
		s.log.Warn("cannot note the time, so a restart will take the machine's; check the disk", "error", err)
	}
}

// keepClock sets the clock to the broadcast's, as far as the disk knows it, and has the witnesses correct it.
func (s *Server) keepClock(dir *store.Dir, step time.Duration) {
	s.announcer.hasten = func(by time.Duration) {
		s.noteClock(dir, by)
		node.MoveClock(by)
	}
	s.announcer.hasten(step)
	s.announcer.reset = func(by time.Duration) {
		s.noteClock(dir, by)
		s.skew = by
		s.fail(ErrStartAgain)
	}
}
