# group-30: two members that are stopped together beside a dead one do not start again

**Found** in the design of the fix for [group-17](group-17.md).

**Cause.** Each is the other's witness, and a witness kept what it saw only in memory.

**Fix.** A majority may start on their farewells alone, if each names exactly the others, and of each pair one has saved the other's number. A start marks its farewell as spent before it speaks, and shows it only to the first start of each other member. A member that is stopping does not answer one that has stopped and started again.

Suppose that one of them had run since its farewell, and take the first to do so. It needed an answer from every member, or from its witnesses, or from a running majority. The first two include the one whose disk is not old, whose farewell would then be spent. The third includes one of them that had yet to stop, and then neither of that pair could have saved the other's number.

On paper, it was not enough to save the number of everyone who had stopped. The last of three could then go on with one of the others, and its image with the other.

**Cost.** They wait a second for the rest. If a majority are all put back to images from one such stop, and the rest stay silent for that second, they go on from there, where they used to wait. That is outside what a group promises.

**Test:** `TestTwoMembersThatStopCleanlyBesideADeadOneStartAgain`, `TestThreeOfFiveThatStopCleanlyStartAgain`, `TestAJointFarewellIsGoodForOneStart`.
