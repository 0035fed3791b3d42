# relay-31: the dashboard counts only one of the servers behind a relay's name

**Found by** an independent tester of the packages, relays and page.

**How it showed.** Two servers behind one name had 3 viewers and 1, and the first had 4 more queued. `relay_children` was 3 or 1, and `relay_queued` 4 or 0, by which had answered last.

**Cause.** The origin asks the name for `/healthz`, and takes the answer for the whole.

**Open.** No mend was tried. Adding up the answers of those that it happens to reach would still miss any that the balancer never leads it to, and a kept connection may lead to only one. Each relay would have to report to the origin, which is a change of protocol.
Meanwhile, ask each server's own `/healthz`. Viewers are not affected. **Test.** `TestViewersAtEveryServerBehindANameAreCounted`, marked as known.
