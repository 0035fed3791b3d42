# relay-31: the dashboard counted only one of the servers behind a relay's name

**Superseded** by [green-means-watching.md](../green-means-watching.md), which also mends what was open.

**Found by** a model's independent test of the packages, relays and page.

**How it showed.** Two servers behind one name had 3 viewers and 1, and the first had 4 more queued. `relay_children` was 3 or 1, and `relay_queued` 4 or 0, by which had answered last.

**Cause.** The origin asked the name for `/healthz`, and took the answer for the whole.

**Mended.** Each process gives a random name for itself there, as `server`. The origin asks at every address of the relay's name, on a new connection each time, and adds up each server's last answer.
An address that has led to several is asked three times for each. With two real relays behind an nginx that chose at random, five scrapes of five were right, where none had been.

**Tests.** `TestViewersAtEveryServerBehindANameAreCounted`, `TestViewersAtEveryAddressOfANameAreCountedOnce`.

**Cost.** A handshake for each question. A balancer that chooses at random may take a few rounds of 5 s to show its second server. One that had restarted was [counted twice](relay-51.md).

**Open.** A server to which the origin is never led is not counted: behind a balancer that goes by the caller's address, or a name that resolves differently elsewhere. `TestViewersAtAServerToWhichTheOriginIsNeverLedAreCounted`.

No mend can be right with what a relay is given, which for a broadcast without tickets is only the public link. Take such a server, whose viewers can reach nothing else. All that the origin can learn of them comes from that server, or by way of the mesh.
Now take a stranger with the same link, who runs the same program with made-up viewers, and is behind no name. Neither is ever reached by the name, and the stranger can send every byte that the server can. So the origin sees the same, and
either leaves out the first or counts the second, which could then feign any audience or blackout from one connection. Telling them apart takes something more from the operator: a secret for each relay, or the server's own address.
The second is there already: list that address in `relays` too, and the server is counted once. Or ask its own `/healthz`. Viewers are not affected.
