# feed-206: a sender that restarted at another size lost all later captions

**Found by** an independent test of the feed.

**Cause.** ffmpeg starts its filters again at a new size. The one that kept the captions' times rising forgot its place, so ffmpeg dropped them as old.

**Mend.** Those times now keep the picture's own modulo 4.3 s, on a base that is taken from the wall clock, and so is higher after any restart. Matching by count was ruled out, since a second field has no packet.

**Test.** `TestCaptionsGoOnWhenASenderBeginsAgainAtAnotherSize`.
