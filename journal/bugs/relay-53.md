# relay-53: behind one name, a relay's hiccup cost its viewers their places

**Found by** a model's independent test of the mend to [relay-50](relay-50.md).

**How it showed.** Two full servers were behind one name, and one was stopped for 2.8 s. Each of its viewers skipped 6 to 16 segments, or lost its place to the queue. With the servers listed apart, nobody skipped.
Also, 4 newcomers of 12 waited 19 to 46 s at a full server, while the other had room.

**Cause.** A name led to another server only once the last had been silent. The viewer, which knows of one relay, was queued at the second for 4 to 12 s, and its place at the first was kept for 5 s.
And if a Hello was answered near the end of a wait, that server had not been silent, and was called first again.

**Mend.** For 5 s after it has lost a place, a viewer waits in a queue for only 2 s. It sends no Hello in the last 2 s of any wait. Nobody now skips in the first case, and the slowest newcomer takes 13 s.

**Tests.** `TestAfterASilenceItGoesBackForItsPlaceIfTheOthersOfTheNameAreFull`, `TestOnceItsPlaceHasGoneItWaitsAsOthersDo`, `TestAWaitInAQueueEndsInSilence`.

**Cost, and limits.** Up to three more calls from a viewer whose place has really gone. Each full server on the way takes 2 s, so with three behind a name it may skip, and with four lose its place. A browser chooses among a name's servers by itself.
