# summary-held-twice: a wait for the feed counted twice if a member was away

**Found** by an independent test of the origin. A group of three had three viewers and a feed that began 35 s late, and one member was paused meanwhile.
The summary gave 154 s without a picture for 103 s, with no doubt.

**Cause.** A wait went into the held minutes or the match's own, by what the member knew when it heard the report. One that was handed the report later chose the other.
Each minute is taken from whichever member counted most in it, so both copies stood. A match that ended with no feed had the same fault.

**Fix.** Every wait is held, and only held time is summed as dark. The match's own minute keeps it as `waited`, which counts only towards the audience and the minute's weight.
Leaving it out of that minute altogether was not chosen: the chart would have shown nobody during an outage.

**Cost.** A second small file for each minute of an outage in mid-match.

**Test:** `TestAWaitCountsOnceThoughMembersHearOfItAtDifferentTimes`.
