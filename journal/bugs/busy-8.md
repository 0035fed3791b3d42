# busy-8: A hidden tab's first visit kept the page's slowed timers

**Found by** CI, once: `TestAHiddenTabKeepsServingAnEmbeddedPage` counted a call of the page's own `setTimeout`. With the callers logged, it failed 1 run of 12.

**Cause.** The first visit comes in a bundle of its own, with a second copy of `timers.js`, which never had a worker. So a hidden tab's peer heard of that connection's end up to a second late.
The test saw it only if the data channel had beaten the socket, and Chromium then reported the quiet channel lost and found again, which it does 5.2 s after it opens, just after the tab was hidden.
A busy machine made that rarer, since the socket wins there.

**Mend.** The two copies keep one state, as they do for turns.

**Test.** The same test now closes a visit of that bundle while it is hidden. It failed 2 runs of 2 without the mend, and passed 8 of 8 with it.
