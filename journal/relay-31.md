# relay-31: the dashboard counted only one of the servers behind a relay's name (partly open)

**Found by** an independent tester of the packages, relays and page.

**How it showed.** Two servers behind one name had 3 viewers and 1, and the first had 4 more queued. `relay_children` was 3 or 1, and `relay_queued` 4 or 0, by which had answered last.

**Cause.** The origin asked the name for `/healthz`, and took the answer for the whole.

**Mended.** Each process gives a random name for itself there, as `server`. The origin asks at every address of the relay's name, on a new connection each time, and adds up each server's last answer.
An address that has led to several is asked three times for each. With two real relays behind an nginx that chose at random, five scrapes of five were right, where none had been.

**Tests.** `TestViewersAtEveryServerBehindANameAreCounted`, `TestViewersAtEveryAddressOfANameAreCountedOnce`.

**Cost.** A handshake for each question. A balancer that chooses at random may take a few rounds of 5 s to show its second server. One that had restarted was [counted twice](relay-51.md).

**Open.** A server to which the origin is never led is not counted: behind a balancer that goes by the caller's address, or a name that resolves differently elsewhere. `TestViewersAtAServerToWhichTheOriginIsNeverLedAreCounted`.
It would have to report to the origin, and it holds no secret by which to tell it from a stranger, who could then make up any figures. Ask such a server's own `/healthz`. Viewers are not affected.
