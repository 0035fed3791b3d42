# time-1: a lone tracker gave the wrong time

**Found by** the independent review of f5c650e.

**How it showed.** With a queue of 1.5 s in the origin's uplink, every picture was 500 ms late. After two stalls of the tracker it was 2.2 s.

**Cause.** The origin added half of its last round trip to the time in a ping, and the tracker smoothed those guesses and passed them on as exact. A
relay passed on its later bound as exact too.

**Mend.** A pong carries the tracker's clock, and the next ping gives it back. That bounds the origin's time as a Hello does for a viewer, and the
tracker keeps the bounds in a viewer's own `clock.Clock`, afresh for each socket. An Introduction now has both bounds, from a relay as well. The
smoothing, and the restart at a leap, are gone.

**Tests.** `TestAReplicaNeverGivesATimeThatHasPassed`, `TestAReplicasBoundsHoldTheOriginsTime`,
`TestARelayPassesOnAllOfItsDoubtAboutTheTime`, `TestAViewerPlaysOnTimeWhereverInItsTrackersBoundsTheTruthLies`.

**Cost, and what is left.** Two more bytes in a Hello and an Introduction, and eight in the origin's pings and pongs. A lone tracker first answers a
round trip later.
