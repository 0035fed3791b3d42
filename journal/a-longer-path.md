# A path that grows longer is measured afresh

**Decided.** If a parent's adverts are all over 250 ms late for 5 s, and within 30 ms of each other, that lateness is added to its round trip, and its delay is measured from there.

**Problem.** Two more bytes in an advert dealt the seeds of `TestHowOftenALongerWayDownCostsTheBaseInAMesh` anew, and one viewer then skipped 104 of 120 segments. Its way down had grown by 500 ms.
Its old parents' frames all seemed that late, while new parents' seemed prompt, so the download's own measure of the least delay stayed at 0. It took the link for full, and asked for 8 kB in each round trip of 600 ms, for good.

| tried | result |
| --- | --- |
| Leaving the least delay out of the test for repairs | No change, since that least was 0. |
| Measuring the delay afresh, and nothing else | None of 60 seeds failed at 500 ms. But at 1.5 and 2 s most viewers lost most of their segments, because their requests now timed out. |
| That, and the longer round trip | None of six seeds fails at any of the three. |

A full window's queue is steady too, but it is at most 170 ms. Another program's steady queue is rightly taken for distance.
