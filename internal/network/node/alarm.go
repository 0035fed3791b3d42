package node

import "time"

// Beat is the least time between the wake-ups of a busy process. A wake-up costs more than the packets that it handles,
// so all alarms ring together, on the beat. That is too little for the mesh to take for a queue; 10 ms is not.
const Beat = 4 * time.Millisecond

// onBeat lengthens a wait so that it ends on one.
func onBeat(d time.Duration) time.Duration {
	d = max(d, 0)
	return d + Beat - (Awake()+d)%Beat
}

// Alarm is a timer for one goroutine that waits on it again and again. Its methods may be called from anywhere.
type Alarm interface {
	// Set has it ring on the first beat after d, and not at any time that was set before.
	Set(d time.Duration)
	// Wait returns when it rings, and now and then sooner. It returns false once the alarm is closed.
	Wait() bool
	Close()
}

// NewAlarm returns one that is not set. It must be closed, and only once.
func NewAlarm() Alarm { return source.Load().newAlarm() }

// Timer calls a function, and needs no goroutine of its caller's.
type Timer interface {
	// Set has it call once d has passed, and not at any time that was set before.
	Set(d time.Duration)
	Close()
}

// newTimer makes each loop's.
var newTimer = func(ring func()) Timer { return ringOn(NewAlarm(), ring) }

// UseTimers has loops go by a platform's own timers. It must be called before there is a loop.
func UseTimers(own func(ring func()) Timer) {
	newTimer = func(ring func()) Timer { return beating{own(ring)} }
}

type beating struct{ Timer }

func (t beating) Set(d time.Duration) { t.Timer.Set(onBeat(d)) }

func ringOn(a Alarm, ring func()) Timer {
	go func() {
		for a.Wait() {
			ring()
		}
	}()
	return a
}

// goAlarm is an Alarm on Go's own timers.
type goAlarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newGoAlarm() Alarm { return goAlarm{time.NewTimer(time.Hour), make(chan struct{})} }

func (a goAlarm) Set(d time.Duration) { a.timer.Reset(onBeat(d)) }
func (a goAlarm) Close()              { close(a.closed) }

func (a goAlarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}
