# feed-slate: a looped slate kept the standby off air

**Found by** an independent test of the feed, on the real programs.

**How it showed.** A break was one slate of 2 s, repeated. The first encoder was killed in it, and the broadcast was off air until it ended, 14 to 16 s later. So it was in 0.5.

**Cause.** A clock is named by digests of its segments. Those repeated, so each new showing was taken for one that had been broadcast.

**Mend.** A digest that comes twice names nothing. The segments before the slate still do, through its jumps, so the take-over is exact. After a lost segment,
all earlier digests are dropped, since their offsets may be out. To mix in a segment's number was set aside: each session of a server that stitches adverts may have its own.
To drop all of a loop's digests at its first repeat was tried, and left no proof at the end of a long slate's first showing.

**Test.** `TestNoShowingOfALoopedSlateIsTakenForAnother`.

**Cost.** A standby that joined amid the slate, or lost a segment just before it took over, goes by the dates, and its take-over is unproved.

**Still open.** One that joined in the first two showings has not yet seen the repeat, and can be one showing late (`feed-first-slate`).
