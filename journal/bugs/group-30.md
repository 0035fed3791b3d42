# group-30: two members that are stopped together beside a dead one do not start again

**Open.** It came out of the design of the fix for [group-17](group-17.md). Each is the other's witness, and a witness keeps what it saw only in memory. Restarting them one at a time works.

A fix would have each save the other's number as it stops, and erase its own before it next speaks. One of the two disks is current, and that one would prove the other. It has not been built, nor worked out for five members.

**Test.** `TestTwoMembersThatStopCleanlyBesideADeadOneStartAgain` is expected to fail.
