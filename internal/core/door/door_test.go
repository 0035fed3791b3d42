package door

import (
	"cmp"
	"container/heap"
	"math"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	s      = time.Second
	upload = 600_000
	// capacity is how many visits a second that upload could carry with nothing else to send.
	capacity = float64(upload) / socketBytes
)

// caller is one viewer, or a pest that never comes when it is told.
type caller struct {
	source   mesh.Source
	at, told mesh.Time
	absent   bool
	inside   bool // it has entered, and its visit begins at that time
	came     mesh.Time
	refused  int // times, at its turn
}

type agenda []caller

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(c any)        { *a = append(*a, c.(caller)) }
func (a *agenda) Pop() (c any) {
	c, *a = (*a)[len(*a)-1], (*a)[:len(*a)-1]
	return c
}

// street is a door, and those who come to it.
type street struct {
	*Door
	agenda
	way     Way
	cost    int         // of a visit
	entered map[int]int // in each second
	longest map[mesh.Source]time.Duration
	free    mesh.Time     // when the port will have sent all that it has been given
	slow    time.Duration // of CPU for a visit, if that is what is short
	late    time.Duration // the most by which a caller came in after its first turn
	misled  int           // callers who were refused at their turn

	frozen   [2]mesh.Time             // between which its host stalls
	streamOf func(mesh.Source) uint64 // if the door has several
	admitted func(caller)
}

func newStreet(cfg Config) *street {
	cfg.Upload, cfg.Patience = upload, UsualPatience
	return &street{Door: New(0, cfg), cost: socketBytes, entered: map[int]int{}, longest: map[mesh.Source]time.Duration{}}
}

// send has callers come at a rate, each made from its number.
func (st *street) send(from, to mesh.Time, rate float64, each func(i int) caller) {
	for i := range int(rate * (to - from).Seconds()) {
		c := each(i)
		c.at = from + time.Duration(float64(i)/rate*float64(s))
		heap.Push(&st.agenda, c)
	}
}

func apart(i int) caller { return caller{source: mesh.Source(1000 + i)} }

func (st *street) run() {
	for st.Len() > 0 {
		c := heap.Pop(&st.agenda).(caller)
		if c.inside {
			st.Began(c.at, c.at-c.came, st.way)
			st.Spent(st.cost)
			st.entered[int(c.at/s)]++
			st.late = max(st.late, c.at-cmp.Or(c.told, c.came))
			continue
		}
		st.free = max(st.free, c.at)
		if st.Call(c.at, c.source) == Enter {
			c.inside, c.came, c.at = true, c.at, st.free
			st.free += max(time.Duration(st.cost)*s/upload, st.slow)
			heap.Push(&st.agenda, c)
			continue
		}
		st.Spent(refusalBytes)
		if st.slow == 0 {
			st.free += refusalBytes * s / upload
		}
		if c.told != 0 {
			st.misled++
		}
		wait, _ := st.Ask(c.at, c.source)
		st.longest[c.source] = max(st.longest[c.source], wait)
		if c.at, c.told = c.at+wait+s/10, cmp.Or(c.told, c.at+wait); !c.absent {
			heap.Push(&st.agenda, c)
		}
	}
}

// rates returns the fewest and most that entered a second, over any five of some seconds.
func (st *street) rates(from, to int) (least, most float64) {
	least = math.Inf(1)
	for at := from; at+5 <= to; at++ {
		n := 0.0
		for i := range 5 {
			n += float64(st.entered[at+i]) / 5
		}
		least, most = min(least, n), max(most, n)
	}
	return least, most
}

func TestAdmissionsHoldTheirRateHoweverManyWait(t *testing.T) {
	for _, times := range []float64{1.5, 3, 5} {
		st := newStreet(Config{})
		st.send(0, 60*s, times*capacity, apart)
		st.run()
		if least, most := st.rates(2, 85); least < 0.75*capacity || most > capacity {
			t.Errorf("offered %v times %.0f a second, it let in from %.0f to %.0f", times, capacity, least, most)
		}
		if c := st.Counts(); st.late > 3*s || int64(st.misled) > c.Booked/100 || c.Kept != c.Booked {
			t.Errorf("offered %v times, %d were put off, by up to %v: %+v", times, st.misled, st.late, c)
		}
	}
}

func TestAStampedesRefusalsDoNotThinOutTheTurnsThatFollowIt(t *testing.T) {
	st := newStreet(Config{})
	st.send(0, 4*s, 9*capacity, apart)
	st.run()
	if least, _ := st.rates(14, 38); least < 0.82*capacity || st.late > 3*s {
		t.Errorf("of %.0f a second, it let in %.0f, up to %v late", capacity, least, st.late)
	}
}

func TestNobodyWaitsWhileThereIsRoom(t *testing.T) {
	st := newStreet(Config{})
	st.send(0, 60*s, 0.85*capacity, apart)
	st.send(100*s, 100*s+s/100, 80*capacity, apart)
	if st.run(); st.Counts().Refused > 0 {
		t.Errorf("%+v", st.Counts())
	}
}

func TestTheRateFollowsWhatVisitsReallyCostAndTheCPU(t *testing.T) {
	st := newStreet(Config{})
	st.cost = 2 * socketBytes
	st.send(0, 60*s, capacity, apart)
	st.run()
	if least, most := st.rates(60, 100); least < 0.38*capacity || most > 0.55*capacity {
		t.Errorf("at twice the cost, it let in from %.0f to %.0f a second", least, most)
	}

	d := New(0, Config{Upload: 1e9, Cores: 2, Patience: UsualPatience})
	if got := d.pace.each(); got != socketCPU/2 {
		t.Errorf("with two cores and no end of upload, a visit takes %v", got)
	}

	st = newStreet(Config{})
	st.slow = 2 * socketBytes * s / upload
	st.send(0, 60*s, capacity, apart)
	st.run()
	if least, _ := st.rates(2, 110); least < 0.33*capacity || st.late > 20*s {
		t.Errorf("with CPU for half as many, it let in %.0f a second, up to %v late", least, st.late)
	}
}

func TestACheaperWayLetsMoreIn(t *testing.T) {
	const capacity = float64(upload) / directBytes
	st := newStreet(Config{})
	st.way, st.cost = Direct, directBytes
	st.send(0, 30*s, 1.5*capacity, apart)
	st.run()
	if least, most := st.rates(2, 40); least < 0.75*capacity || most > capacity {
		t.Errorf("of %.0f a second, it let in from %.0f to %.0f", capacity, least, most)
	}
}

func TestOnlyARefusedCallEarnsAnAnswer(t *testing.T) {
	d := New(0, Config{Upload: upload, Patience: UsualPatience})
	last := mesh.Source(1)
	for d.Call(0, last) == Enter {
		last++
	}
	answers := map[mesh.Source]int{}
	for range 100 {
		for _, from := range []mesh.Source{1, last, last + 1} {
			if _, ok := d.Ask(0, from); ok {
				answers[from]++
			}
		}
	}
	if len(answers) != 1 || answers[last] != 1+mostRepeats || d.Counts().Booked != 1 {
		t.Errorf("it answered %v, and booked %d", answers, d.Counts().Booked)
	}
}

func TestAFewSourcesCannotBookTheQueue(t *testing.T) {
	st := newStreet(Config{})
	st.send(0, 60*s, 5*capacity, func(i int) caller { return caller{source: mesh.Source(1 + i%20), absent: true} })
	st.send(10*s, 60*s, 0.3*capacity, apart)
	st.run()
	for source, wait := range st.longest {
		if source >= 1000 && wait > 3*s {
			t.Fatalf("a viewer was told to wait %v", wait)
		}
	}
}

// Turns go by address, so a few of them take each other's.
func TestAThousandBehindOneAddressComeInAsTold(t *testing.T) {
	st := newStreet(Config{})
	st.send(0, s/10, 90*capacity, func(int) caller { return caller{source: 1} })
	if st.run(); st.misled > 20 || st.longest[1] > 25*s {
		t.Errorf("%d were refused at their turn, and the longest wait was %v", st.misled, st.longest[1])
	}
}

func TestTurnsThatNobodyKeepsGoToOthers(t *testing.T) {
	st := newStreet(Config{})
	st.send(0, 120*s, 3*capacity, func(i int) caller { return caller{source: mesh.Source(1e6 + i), absent: true} })
	st.run()
	if least, _ := st.rates(2, 120); least < 0.75*capacity || st.Wait(120*s) > 20*s {
		t.Errorf("it let in %.0f a second, and the queue is %v long", least, st.Wait(120*s))
	}
}

func TestAViewerWithNoUDPIsToldAtItsSecondCallWithinAShareOfTheUpload(t *testing.T) {
	d := New(0, Config{Upload: upload, Patience: BriskPatience})
	const crowd = 2000
	for _, now := range []mesh.Time{0, s} {
		for i := range mesh.Source(crowd) {
			if d.Call(now, i) != Tell {
				continue
			}
			if _, ok := d.Ask(now, i); !ok || now == 0 {
				t.Fatalf("at %v, one was to be told, and had a turn: %v", now, ok)
			}
		}
	}
	if told := d.Counts().Told; told == 0 || float64((told-1)*tellBytes) > tellShare*upload*tellBurst.Seconds() {
		t.Errorf("%d were told", told)
	}
}

func TestAVisitThatIsCutShortMayBeMadeAgainOnce(t *testing.T) {
	d := New(0, Config{Upload: upload, Patience: UsualPatience})
	var turn mesh.Time
	for i := range mesh.Source(2000) {
		if d.Call(0, i); i <= 500 {
			turn, _ = d.Ask(0, i)
		} else {
			d.Ask(0, i)
		}
	}
	d.busy = turn + s
	if a, b, c := d.Call(turn, 500), d.Call(turn, 500), d.Call(turn, 500); a != Enter || b != Enter || c != Refuse {
		t.Errorf("its three calls had %v, %v and %v", a, b, c)
	}
}

func TestItsMemoryIsBoundedAndEmptiesItself(t *testing.T) {
	d := New(0, Config{Upload: 1e8, Patience: UsualPatience})
	for i := range mesh.Source(3 * mostKept) {
		d.Call(0, i)
		d.Ask(0, i)
	}
	if len(d.sources) > 2*mostKept {
		t.Errorf("it remembers %d sources", len(d.sources))
	}
	if d.Ask(LongestWait+time.Minute, 0); len(d.sources)+len(d.calls)+len(d.book.light.turns) > 0 {
		t.Errorf("it still remembers %d sources", len(d.sources))
	}
}
