# group-11: a member that was back from a freeze or a cut said that it was well, and gave an old programme

An independent test of the group found it. It took messages that had waited in its sockets for news, and timed its lag from when it first heard of it.

**Fix.** See [Fresh reads](../fresh-reads.md).

**Test.** `TestEveryRouteOfAStaleMemberGivesTheCurrentAnswerOrRefuses` and `TestAMemberThatWakesFromAFreezeGivesNoOldProgramme`.
