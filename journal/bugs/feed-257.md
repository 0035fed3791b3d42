# feed-257: take-overs added up to a longer delay

**Found by** the audit: 2.4 s after four take-overs.

**Cause.** Each repeats up to a segment, and the timetable takes twenty minutes to win that back.

**Fix.** Once the repeats come to nearly a quarter of the delay, or a segment and a half if that is more, the next take-over leaves out under a segment instead. Encoders that cut their segments at different times cannot join without one or the other.

**Test.** `TestTakeOversDoNotAddUpToALongerDelay`.
