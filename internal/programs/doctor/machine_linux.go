package doctor

import "golang.org/x/sys/unix"

func clockSynchronized() (bool, error) {
	var t unix.Timex // with no modes, this only reads
	_, err := unix.Adjtimex(&t)
	// The kernel lets the error grow, to 16 s, while nothing corrects it. Some time daemons never clear STA_UNSYNC.
	const lost = 16e6 // microseconds
	return t.Maxerror < lost, err
}
