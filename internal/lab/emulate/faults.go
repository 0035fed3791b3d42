package emulate

// What a plan does to the origin's machines.

import (
	"errors"
	"fmt"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/ledger/store"
)

// planFaults starts the members, and arranges what is to befall them. A process that resumes
// a run knows nothing of the losses that began before it, so those are over.
func (b *Broadcaster) planFaults() {
	for _, outage := range b.env.Plan.Outages() {
		if outage.To > b.now {
			b.during(outage, func() func() { return b.switchOff(b.members...) })
		}
	}
	for _, e := range b.env.Plan.Events {
		if e.Do == scenario.OriginLoss && e.Span().From >= b.now {
			b.planLoss(e)
		}
		if e.Do == scenario.OriginLine {
			b.at(max(e.Span().From, b.now), func() { b.SetLine(*e.UploadFactor * b.env.Plan.OriginUpload()) })
		}
	}
	b.at(b.now, func() {
		for _, m := range b.members {
			m.start()
		}
	})
}

// during begins a fault, and later ends it by the function that the beginning returns.
func (b *Broadcaster) during(span scenario.Span, begin func() (end func())) {
	b.at(span.From, func() {
		// One more turn lets the encoder hand over a segment that is ready at this very time.
		b.at(b.now, func() {
			if end := begin(); span.To != mesh.Never {
				b.at(span.To, end)
			}
		})
	})
}

func (b *Broadcaster) switchOff(members ...*machine) (switchOn func()) {
	for _, m := range members {
		m.off++
		m.crash()
	}
	return func() {
		for _, m := range members {
			m.off--
			m.start()
		}
	}
}

func (b *Broadcaster) planLoss(e scenario.Event) {
	images := make([]image, len(b.members)) // a blank disk is an empty image
	if taken := e.Span().From - scenario.RollbackAge; e.How == scenario.HowRollback && taken > b.now {
		b.at(taken, func() {
			for i, m := range b.members {
				images[i] = imageOf(m.disk)
			}
		})
	}
	b.during(e.Span(), func() (end func()) {
		m := b.pick(e.Pick)
		if m == nil {
			return func() {}
		}
		switch e.How {
		case scenario.HowFreeze:
			m.setFrozen(true)
			return func() { m.setFrozen(false) }
		case scenario.HowCut:
			m.cut = true
			return func() { m.cut = false }
		}
		end = b.switchOff(m)
		if e.How == scenario.HowBlank || e.How == scenario.HowRollback {
			m.link.Forget()
			if err := images[m.index].restore(m.disk); err != nil {
				b.fail(fmt.Errorf("cannot replace a member's disk: %w", err))
			}
		}
		return end
	})
}

// pick chooses among the members that nothing has struck, or returns nil if there is none to choose.
// Where no member leads, the leader is the one that last answered the encoder.
func (b *Broadcaster) pick(role string) *machine {
	well := slices.DeleteFunc(slices.Clone(b.members), func(m *machine) bool { return !m.reachable() })
	leader := slices.IndexFunc(well, (*machine).leads)
	if leader < 0 {
		leader = slices.Index(well, b.feeder.answered)
	}
	if leader >= 0 && role == scenario.PickLeader {
		return well[leader]
	} else if leader >= 0 {
		well = slices.Delete(well, leader, leader+1)
	}
	if len(well) == 0 {
		return nil
	}
	return well[b.rng.IntN(len(well))]
}

// image is a disk's files, in order of name.
type image []imagedFile

type imagedFile struct {
	name string
	data []byte
}

// imageOf leaves out what cannot be read as a file, which is a folder.
func imageOf(disk store.FS) (files image) {
	names, _ := disk.List()
	for _, name := range names {
		if data, err := disk.Read(name); err == nil {
			files = append(files, imagedFile{name, data})
		}
	}
	return files
}

func (files image) restore(disk store.FS) error {
	names, err := disk.List()
	for _, name := range names {
		err = errors.Join(err, disk.Remove(name))
	}
	for _, f := range files {
		err = errors.Join(err, store.WriteFile(disk, f.name, f.data))
	}
	return errors.Join(err, disk.Sync())
}
