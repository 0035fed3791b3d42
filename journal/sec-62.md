# sec-62: Liars who sit out a freeze of the origin take the picture

**Open.** Found by an independent tester of the mend to [sec-61](sec-61.md), which did not cause it.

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

**Not tried.** The origin could keep a child's standing for a few seconds, for when it comes back. A cut of the origin's line probably does the same as a freeze.

**Test.** `TestLiarsWhoSitOutAFreezeOfTheOriginCannotTakeThePicture`, which still fails.
