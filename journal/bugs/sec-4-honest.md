# sec-4, later: the limit on what a connection holds could end an honest one

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** Two nodes on loopback sent what the transport allows, 2 MB of slices, while one was too busy to read for 0.7 s. The connection was ended in five mixes of seven. A real one needs about a megabyte asked of one parent at once, so a fast stream and a long way.

**Cause.** SCTP's window counts bytes, but after a burst pion keeps twice as many messages as were waiting, however long the later ones are. And both directions shared the 6 MB.

**Mended.** A packet whose data is all 256 or more messages beyond the next to be read is lost, and so is sent again later. That is a whole window of the longest slices. Each direction has its own 6 MB.

**Tests.** `TestAnHonestConnectionOutlastsABusyReader`, `TestMessagesThatPionKeepsAfterTheyAreReadStillCount`.

**Cost.** A connection may hold 12 MB, of the same 128 MB for all. A longer burst of short messages behind a loss takes a resend more.
On a busy machine's loopback, bursts of 600 kB in messages of one packet went at about half the speed. Slices of four packets were no slower, and nor was a path that loses 2%.

**Later.** Losing early packets had blunted the attack by "messages that were read", which passed with no limit at all. It now gets them through, with a copy of an old message in each.
And nothing failed if they were not lost: `TestABurstOfShortMessagesDoesNotMakeLaterOnesCountForTooMuch` does.
