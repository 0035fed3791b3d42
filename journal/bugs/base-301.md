# base-301: upper blocks held up a late base

**Found by** tracing simulated failures.

**How it showed, and why.** The origin went on sending upper layers to a child whose slices were stuck, so its base waited behind them. In seed 81000137, one of three viewers missed 40 segments at a cover of 35. Viewers also asked for upper blocks in the middle of a backlog.

**Fix.** A child that needs a late base, or owes a receipt, is offered no upper block. A viewer that is catching up asks for none. [The measurements](../a-base-with-little-time.md) have its gain and cost.

**Test.** `TestAChildThatNeedsALateBaseIsOfferedNoUpperBlock`, `TestNoUpperBlockIsAskedForDuringABacklog`.
