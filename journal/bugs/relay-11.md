# relay-11: an outage of the origin cost a full relay's viewers their places

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** With whole viewers in virtual time, 240 ms from a full relay that had a queue. After any outage of 4 s or more, some who had been watching were queued for good. Real viewers with no round trip kept their places.

**Cause.** There were three. The encoder's backlog came as five bases at once, so those who had yet to take one counted as idle. Those who were catching up seemed to show [a strain](K28.md).
And a place was given up after [5 s](relay-9.md), though its viewer was waiting on a new socket, and then dealt out at random.

**Mend.** A backlog counts as one base. After a lull of two segments, every child has the time to begin that a newcomer has. A place is kept while its viewer waits.

**Tests.** `TestAnOutageOfTheOriginCostsAFullRelaysViewersNoPlaces`, `TestAChildThatWaitsOutAnOutageKeepsItsPlace`.

**Cost.** A real strain is found later after a lull. Where there are several relays, a viewer that comes to wait at another still loses its place after 5 s.
