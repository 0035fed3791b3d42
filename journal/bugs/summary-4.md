# summary-4: A member never copied the summaries that it had missed

**Found** by an independent test in which a member came back three minutes after three matches.

**Cause.** It guessed from the time and its folders which matches it might lack, and only of the current broadcast. A damaged file was left out with no word.

**Fix.** Members compare a digest of each hour of every broadcast, and the guesses are gone. A member is not ready until it has done so. A summary names damage that no member can mend.

**Tests:** `TestAMemberSavesEveryMatchThatItMissedHoweverLongAgoAndOfWhicheverBroadcast`, `TestAMemberThatReachesNoMajorityDoesNotKnowWhatItLacks`, `TestADamagedMinuteIsNamedUntilAnotherMemberMendsIt`.

**Cost.** A member of a group reads all its summaries once after each start.
