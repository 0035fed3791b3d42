# num-16: a pause and two lost disks reused a number (partly open)

**How it showed.** In the model, at seed 31,957: an old disk was restored, a later one was lost, and the only witness then was a standby's old receipt.

**Cause.** A pause leaves numbers unused, so a segment from after it has a lower ceiling than one from before. The first recovery jumped by the highest
that it knew, which put the numbers beyond what the later segment bounds. The second recovery knew only of that one.

**Mend.** Unless its witnesses disagree about the past, the origin jumps by the latest place. That makes such gaps smaller, too.

**Tests.** `TestAPauseBeforeTwoLostDisksReusesNoNumber`.

**Open.** The first recovery may hear of nothing since the pause. If the second then hears only of a segment from between the pause and that jump, it uses numbers again until
a witness of a later one speaks. One case of the test is expected to fail. It would be closed if every manifest and receipt said when the broadcast began, which has not been tried.
