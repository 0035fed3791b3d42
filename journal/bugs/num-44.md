# num-44: after another encoder's turn, an outage's segments were dropped

**Found by** a model's independent review of the mend to [num-43](num-43.md), which caused it.

**How it showed.** In virtual time, an encoder came back with 45 segments, of which another had shown the first three. With 100 ms for each handover, none of the other 42 got a number. That breaks [O12](../../docs/promises.md).

**Cause.** Three refusals in a row were taken to mean that the whole backlog was unwanted. That holds after a lost disk, or while another encoder is feeding. It does not hold for moments that were shown by one that has since stopped.

**Mend.** The origin's `410` says when that is the reason, and the encoder does not count those.

**Tests.** `TestABacklogIsStillOwedAfterWhatAnotherEncoderHasShown`, `TestAMomentThatWasShownIsRefusedAsThat`.

**Cost.** Such a backlog is carried whole again, so on a slow line the picture returns as late as in [num-22](num-22.md).
On the real programs, with 40 shown segments on a line of 1.7 times the feed, that was about 60 s, where it had been 12 (one run each). A standby that came back meanwhile took over at once.
