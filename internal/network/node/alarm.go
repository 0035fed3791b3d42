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
