# ingest-2: A standby whose source was ahead threw its lead away

**Found by** an independent test of two real encoders on one playlist, frame by frame.

**How it showed.** With the standby's copy 2.5 to 4 s ahead, a take-over left out 2 to 3 s, although both named one clock and cut at the same frames.

**Cause.** A rule keeps take-overs from adding up to a longer delay, by refusing a segment that has waited too long. It measured the wait by the standby's dates, so a lead looked like lag.

**Mend.** With a shared clock, the lag is the broadcast's own behind the active feed, plus what the take-over would repeat. A segment that repeats nothing is never refused for it.

**Tests.** `TestAStandbyWhoseSourceIsAheadKeepsItsLead` lost 2 to 4 segments without it. The real case then lost nothing.

**Not mended.** Encoders that read UDP, SRT or RTMP name no clock, so such a lead is still lost. The export then says that the join is not proved.
