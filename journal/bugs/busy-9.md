# busy-9: A UDP port was still bound after it had been closed

**Found by** running the drivers' tests six times on full cores: `TestAnOriginThatIsStoppedLeavesItsConnectionsForTheNext` could not bind its port again.

**Cause.** The socket's descriptor is a blocking one, to keep it out of Go's poller, and package os closes such a file without waiting for calls that are under way.
A sender that had lost its processor therefore held the port. The test also restarted on a port that the system had chosen, which any other test could have been given meanwhile.

**Mend.** `Close` waits for those calls, none of which blocks. That costs a read lock for each system call. The tests restart on a reserved port.

**Test.** `TestCloseFreesThePortThoughACallIsUnderWay` failed without it.
