# relay-9: a short silence costs a viewer its place at a full relay

**Open.** A viewer at a full relay got no video for 2 s, on a busy machine where the relay's `/healthz` was timing out too. It left, and came back to the queue. Why the relay was silent was not traced.
This is not [K28](K28.md), where the relay itself queues those that it cannot carry: it had five places before and after.

**Cause.** A place belongs to a socket. Since [relay-4](relay-4.md) a viewer closes one that is silent for 2 s, and the relay gives the place to the first in its queue.

**Tried.** Nothing. A relay could hold the place for a few seconds, but every viewer that really left would then keep another waiting. Or the viewer could keep the old socket until a new one has a place.

**Test.** `TestAChildThatChangesItsSocketKeepsItsPlace`, which is expected to fail.
