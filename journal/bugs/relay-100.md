# relay-100: after an outage, a full relay answered new connections late

**Found by** a model's independent test of the mend to base-91. It is older than that mend.

**How it showed.** A relay of 4 Mbps had all its 7 places taken, and the origin was killed for 13 to 50 s. For 8 to 27 s after its return, a new connection to `/healthz` took over a second, while the placed viewers played.
Meanwhile the dashboard could leave out the relay's viewers, and its queue said `no_signal`, `not_receiving` or `paused`, and not `no_room`. A placed viewer that lost its socket then missed two bases, though it was not proved that this is why. No larger relay was tried.

**Cause.** At the port's gate, what is reserved for placed viewers goes before all else. Each may save up 4 s of its rate, and after an outage they all catch up at once. Their rates come to nearly nine tenths of the upload, so what they saved can fill the rest for half a minute, and nobody else gets a turn.
The mesh is not to blame: it took under 2% of the upload.

**Mend** (`httpd/lanes.go`). After nine quanta of reserved bytes, the other lanes get one byte for every nine. On the real programs, with the same four seeds:

| | before | after |
| --- | --- | --- |
| runs in which `/healthz` took over a second | 4, for 8 to 20 s | 0 |
| owed bases missed | 1 | 0 |

In one run with it, a picture was read 0.9 s before it was due, where 0.25 s is usual. That was not traced.

**Cost.** Strangers can take a tenth of a relay from placed viewers who are behind: see [relay-101](relay-101.md). An origin reserves nothing there, and is as it was.

**Test.** `TestChildrenWhoCatchUpLeaveANewConnectionItsTurn`, in virtual time, in which the connection waited 35 s without the mend.
