# archive-61: a member denied video that the others had

**Found by** two independent tests with five members. One saw a 404 for a segment that was 1.1 s old. The other saw a member deny the past as it woke from a freeze.

**Cause.** A member went by what the others had held when it last asked them, which can be 2 s ago, or before a freeze.

**Fix.** A segment that is newer than a member's last answer is asked for. "None" needs the group's word that this member is up to date. The reach of a rewind needs recent answers from a majority.

**Cost.** A request for a segment that nobody has takes a round trip more.

**Tests:** `TestASegmentThatIsNewerThanTheLastSurveyIsAskedFor`, `TestAMemberThatWakesDoesNotGoByItsLastSurvey`.
