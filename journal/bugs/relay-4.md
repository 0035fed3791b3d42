# relay-4: a silent relay, or a dead socket, cost segments

**Found by** the independent review of f5c650e.

**How it showed.** A frozen relay cost its viewers 1 to 8 segments. A viewer whose socket died unnoticed was not invited on its new one.

**Cause.** The fall-back had no timer of its own. A replaced socket was closed without a word to the relay's machine, which took the new one for it.

**Mend.** A relay that is silent for 2 s is left, and a replaced socket is reported closed.

**Tests.** `TestARelayThatFallsSilentIsLeftWithVideoInHand`, `TestASocketThatIsReplacedIsReportedClosed`.

A count of the connections to a listed relay also finds the origin's, which asks `/healthz`. The viewer itself needs one new socket.

**Cost.** At a full relay, a viewer that had to open a new socket joined the queue, until [relay-9](relay-9.md).
