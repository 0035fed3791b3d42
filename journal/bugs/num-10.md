# num-10: a fast clock that was put right stopped the broadcast

**Found by** the independent review of f5c650e.

**How it showed.** The origin refused every segment for as long as its clock had been fast, and said `on_air`.

**Cause.** It took the machine's clock at each start, and saved segments were then due too far ahead.

**Mend.** It [keeps the broadcast's clock](num-11.md). Failing that, it puts its own forward until nothing was signed in the future.

**Tests.** `TestNumberingResumesOnceAFastClockIsPutRight`.
