# screen-333: a tab that served about a hundred children dropped segments

**Found by** [a soak](../soak.md#a-busy-tab-on-shared-cores) on shared cores. The known issues listed it as screen-20, which is [another bug's](screen-20.md) id.

**Cause.** Sending takes the thread that shows the picture, and nothing made a tab that was short of it send less.

**Fix.** Each time that it has a segment and cannot show it, the tab halves its upload, down to 3 Mbps. It doubles that again after each two calm minutes.

**Test.** `TestATabThatCannotShowWhatItHasSharesLess`.

The first late segments are still lost, since they are the signal. The soak has not been repeated.
