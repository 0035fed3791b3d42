# sec-62: Liars who sat out a freeze of the origin took the picture (partly open)

**Found by** a model's independent test of the mend to [sec-61](sec-61.md), which did not cause it.

**How it showed.** On the real programs at 4e548c3: twelve viewers, a 12 Mbps origin, and 100 liars from as many networks, who came after them, claim all of the base and pass none of it on.
The origin was stopped for 1.5 s, and later for 3 s. Each time everyone skipped 10 to 12 segments in a row, in two runs of two. With the liars and no freeze, or the freezes and no liars, nobody skipped any.

**Cause**, by reading and by the table. An honest child hangs up on an origin that is silent, and dials it again. A liar need not. So the liars become those who came first, and the only ones who stayed,
and the honest must win places back as in [sec-34](sec-34.md). sec-61's test holds segments back from an origin that goes on talking, so nobody hangs up there.

| in virtual time, on three seeds | pictures in the 15 s from a freeze of 1.5 s | then of 3 s | then of 5 s |
| --- | --- | --- | --- |
| before 014afc3 | 100% | 27% | 61% |
| 014afc3, which hangs up after one missed heartbeat | 27% to 33% | 0% to 13% | 61% to 74% |
| 4e548c3 | 27% to 33% | 0% | 61% to 68% |

So 014afc3 made a shorter freeze enough, and the fault is older.

**Tried.** With 014afc3's quicker hang-up taken out, a freeze of 1.5 s costs nothing again. But with no liars at all, two of three seeds of `short-delay-outage` then lose the base, and so does a run in which the origin's line falls.
That takes only an ordinary fault, where this takes a hundred networks too, so the hang-up stays.

**Mended.** An origin that has heard no viewer for half a second keeps its children's places for 5 s (`core/seeder/absence.go`). One that comes back in that time is taken without question,
with its length of service and its record of claims and doubt. If the origin can afford no more children, the last to come makes way. A child that was dismissed or throttled has no such right.
Nor has one that leaves an origin that is well, or a liar could hold a place and leave it to a friend too.

On the real programs, the same case skipped 11 and then 9 or 10 segments before the mend, and none after it, in one run each. In virtual time, on three seeds, freezes of 0.4 to 3 s cost nothing.

**Cost, and limits.** Liars' places are kept too. For a while after a freeze the origin may have more children than it needs, though no more than it can afford.
Cuts in its line of 1.5 s and 3 s, on the real programs, cost 8 and 7 segments before the mend. After it they cost none, and one or two, which were not traced. After about 10 s of a cut, or a restart, nobody has a place, which is a case of [sec-34](sec-34.md).

**Open.** Among the same liars, a freeze of 5 s still costs one or two segments, and one of 7 s three or four. With no liars neither costs any. They are those with under about 3 s to go at the thaw, and all that follow are played.
The guess that liars take the first copies while the honest are still dialling was wrong: in a trace of 7 s, all the honest were back after 0.4 s, and before most liars.
The origin must divide its 30 bases a second among 112 children that look alike, so the twelve honest get about three, and seven are waiting.
Two mends were tried, on three seeds: believing claims at once for a segment with under 3 s left, and ranking a claim by the time left. Each, and both together, lost three segments where two had been lost.
`TestLiarsTakeNoneOfALongFreezesBacklog` is expected to fail.

**Tests.** `TestLiarsWhoSitOutAFreezeOfTheOriginCannotTakeThePicture`, `TestAChildsPlaceIsKeptOnlyIfTheOriginWasAwayAndOnlyForAWhile`.

**Since then,** [one order of blocks](../one-order-of-blocks.md) has replaced the turns and what was owed by length of service. With a relay that the broadcaster vouches for, this attack takes nothing.
