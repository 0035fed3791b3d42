# base-17: A newcomer was left `joining` for 7.5 s behind a crowded tracker

**Found by** the explorer, in seed 6805026, while base-9's latest mend was being tried.

**How it showed.** With segments of 250 ms and a delay of 4 s, ten segments passed with no picture and no word of the queue.

**Cause.** A newcomer may be `joining` for 4 s, not counting time in which nothing was made. Its first answer took 3.5 s, and the second followed so soon that it named the same segment.
It took that to show that nothing had been made since it came, and began its 4 s again.

**Mend.** The wait for the first answer counts, unless the viewer learns of a pause.

**Test.** `TestTheWaitForACrowdedTrackerIsNotTakenForAPause`.
