# feed-233: a short outage of its server cost a live playlist segments that were still there

**Found by** reading the code.

**Cause.** A segment's four tries were counted even while the whole server was away.

**Mend.** They are not, as for a finished list. The list says what has expired once it is back.

**Test.** `TestALiveListLosesNothingThatOutlastsAnOutage`.
