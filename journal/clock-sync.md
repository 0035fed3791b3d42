# Playing by the origin's clock

*Superseded in part: a viewer whose bounds stay wide now [plays by the later one](bugs/time-6.md).*

**Decided.** A tracker's answers put the origin's time between two bounds. A viewer plays only at a moment that is right wherever within them the time
lies. Until there is one it says `queued`, with the reason, and keeps asking.

**Problem.** A right moment is from a segment before the due time to 100 ms after. No exchange can show how a steady round trip divides between its
two ways. Hellos that take 2.5 s with instant answers look just like 1.25 s each way to an origin whose clock is 1.25 s on. So with bounds wider than
a segment, every guess is wrong on some path. Only waiting can tell a slow spell from a slow path, and a spell can outlast any wait.

| rule | what went wrong |
| --- | --- |
| Play by the later bound, after waiting half a delay for a better one | Up to 1.7 s early, if a Hello had waited at a frozen tracker |
| Never more than 0.9 of a segment before the earlier bound, but play after any three answers | In seed 296 a full uplink held three for 724, 628 and 367 ms, with segments of 250 ms, and 541 segments were played late |
| Wait for four round trips within a tenth of each other (305229b) | Minutes under jitter, and still late on a long path. At first one quick answer set a standard that no other met |
| Always the later bound (9ddf041) | Never late, but over a segment early on any even path longer than two |
| After four answers and 8 s, the middle; the later bound if the way back varies, or a manifest comes too soon (0c211d7) | Of 500 scripted viewers, 62 early and 15 late. Allowing for a queue of twice the variation, not ten times, passed every test, and 19 of 20 played late on one path |
| That, but bounds only narrow, every answer counts, and it waits six round trips (2ead1d1) | 16 early and 10 late. A first form, which leaned only for jitter three times that of the way there, had 58 late where the old rule had 16 |
| Ask near parents the time | Not built. It takes a new message, lets liars spoil a good guess, and is no help if one's own link is slow |
| **Never guess** | Right by construction, at the price below |

Bounds a segment and 50 ms apart, or closer, leave a right moment, with 30 ms for a late timer. The old rule trusted only 0.9 of a segment and 50 ms,
but drift is now counted as it accrues. Overtaken answers count too, so a quick way there and a quick way back need not come in one round trip.

**The price.** Nobody in `scenarios/extra/far.toml`, whose round trips are two to four segments, has a picture now. All had one, by a guess that was
right only because its paths are even. And with segments of 1 s, a viewer that no tracker answers for about 80 minutes stops until one does. [The
runs](runs/pauses-and-clock.md#guessing-the-time) are of the rules that guessed.
