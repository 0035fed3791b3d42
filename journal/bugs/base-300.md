# base-300: viewers gave up a backlog that they had room to fetch

**Found by** tracing simulated failures.

**How it showed, and why.** After an outage of 5 s at a delay of 8 s, viewers left the oldest segment unless the net cover was near 6. Half of an audience that the origin alone could feed 3.75 times over skipped it.

**Fix.** From a net cover of 2, nothing is left. Two seeds missed 32 bases of 800, and now miss one. See [what else was tried](../a-base-with-little-time.md).

**Test.** `TestSimulatedRestartOfAnOriginThatFeedsEveryoneCostsNoBacklog`.
