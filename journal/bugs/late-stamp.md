# late-stamp: the audit dated a question too late on a starved machine

**Found** by eight copies of the plan `bad-lines` on two cores, which four times reported that a member was well at an old number.

**Cause.** An answer carried how long it had taken, and was stamped only once it had the recorder's lock. The question was dated back from that stamp.

**Fix.** It carries when it was asked, and the recorder counts from that. The eight copies have not been run again.

**Test:** `TestAnAnswerThatWaitsForTheRecorderKeepsTheTimeOfItsQuestion`.
