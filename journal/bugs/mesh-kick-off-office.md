# mesh-kick-off-office: an office that waited for kick-off never got a lead

**Found** by an independent test of clients. One sharer and three others drew 4.3 copies.

**Cause.** Nobody leads until video has shown that the way to its mates is fast. Beside an ample origin, mates who do not follow ask for none.

**A fix that was undone** (d5f2d19b). A viewer that has had no lead for 4 s, while both of its uplinks are idle, leads on trial for 12 s. It waits twice as long for each further trial.
Trials for everyone were [tried before](../near-first.md), and cost viewers behind close carriers the base. Their uplinks are busy, so they get none.

**Result.** `sites/kick-off` went from 4.37 copies to 1.09, on 12 seeds. Real processes drew 1.1.


**Why it was undone.** An independent test put four real viewers behind one address, each with 300 kbit/s, beside an ample origin. Their uplinks were idle, so one led on trial, and at a delay of 4 s they skipped 8 to 19 segments,
where 0.5 skipped none. That is worse than the extra copies. A trial in which mates keep their outside parents has not been tried.

**Open.** `TestAnOfficeGetsALeadThoughNoVideoHasProvedItsNetwork` is expected to fail.
