// Package ports chooses addresses for servers that must know theirs before they start, or keep them through a restart.
//
// A port that the system has chosen and been given back may go to the next socket that is opened. So these are below
// the system's own range, and each has a twin that stays bound, to keep the package's other users off it.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
)

const (
	// Linux gives out ports from 32768, and other systems from higher still. The browser tests count theirs from 20000.
	first, count = 10000, 4000
	twinAbove    = count
	tries        = 100
)

// twins keeps each from the garbage collector, which would close it.
var twins sync.Map

// Reserve returns an address of a host that is free for TCP and UDP. No other call returns its port, in any process, until this one ends.
func Reserve(host string) (address string, err error) {
	for range tries {
		port := first + rand.N(count)
		var twin net.Listener
		if twin, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+twinAbove)); err != nil {
			continue
		}
		address = net.JoinHostPort(host, strconv.Itoa(port))
		if err = probe(address); err == nil {
			twins.Store(port, twin)
			return address, nil
		}
		twin.Close()
	}
	return "", err
}

// Loopback is [Reserve] for tests. It panics if no port is free.
func Loopback() string {
	address, err := Reserve("127.0.0.1")
	if err != nil {
		panic(err)
	}
	return address
}

// tryChild has Go make the trial child with which it learns, once, whether Linux has pidfds.
// It does that without the fork lock, so the child could otherwise hold a port that is being probed.
var tryChild = sync.OnceFunc(func() {
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		self.Release()
	}
})

func probe(address string) error {
	tryChild()
	syscall.ForkLock.RLock() // or a process that is being started could hold the port for a moment after it is closed
	defer syscall.ForkLock.RUnlock()
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	return udp.Close()
}
