# relay-15: a television loses the last segments before a jump in the numbers

**Found by** the independent check of the promises.

**How it showed.** On real processes, the numbers jumped after a lost disk ([num-9](num-9.md)). Televisions lost the last one or two segments before the jump, though their relay was well. That breaks R6 of [the promises](../docs/promises.md).

**Cause.** A relay lists and keeps segments by count, and each number that is passed over counts as one. The skips of a jump come in a burst, while a television is still a few segments behind the end.
With segments of 1 s, twelve are listed and 36 kept. A short jump pushes the last real ones out of the few at the end that our television asks for. After a long one they cannot be fetched at all.

**Still open.** No mend has been tried. `TestOnlyTheLatestAreKept` expects a long jump to drop what came before it at once, so a mend would have to change that test.

**Test.** `TestTheLastSegmentsBeforeAJumpInTheNumbersCanStillBeFetched` is expected to fail. It shows the long jump: segments that were listed a moment ago get a 404. No test shows the short one.
