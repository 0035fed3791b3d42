# relay-85: the end of a pause sent well-fed viewers to the relays

**Found by** a model's independent test of the promises.

**How it showed.** After a pause of 12 s, viewers with twelve good parents asked the relays for places, and filled them. Everyone played every segment, but `base_on_time_ratio` read 0.85 to 0.93 for up to 16 s.

**Cause.** A viewer whose last deadline had no picture counted as unfed. After a pause that is so for a whole delay.

**Mend.** While it is resuming, it is unfed only if a base is late. After an outage the backlog is late, so it still tries a relay at once, and the figure can still dip then.

**Test.** `TestAViewerThatWaitsForItsFirstPictureAfterAPauseIsUnfedOnlyIfTheBaseIsLate`.
