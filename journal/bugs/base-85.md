# base-85: The origin starves a few viewers whose own downloads are narrow (open)

**Found by** the explorer, as seed 7500003 ([K15](K15.md)). It has been seen only in the simulator.

**Showed.** Eleven viewers had uplinks of about 110 kbit/s and downloads of about 290, for a base of 168. The origin could send that 48 times. They missed over half of it, were queued, and never recovered.

**Cause.** One block takes such a download about 130 ms, so every receipt told of a queue, and the origin [took its own line to be full](base-50.md). It cut 8 Mbps to 0.67, a little every 2 s.
It kept to what its children lack only for the first delay. And it reckoned that from all the upload that they claim, though two thirds of theirs went on headers and requests.
At so low a rate a few receipts were prompt, so the cut seemed to have helped, and was never undone.

**Tried, and taken out** (2d869dd). Only a flood, in which most slices are stuck, cuts the line below what the children lack. The first 80 kbit/s of each child's claim is not counted.

| that scenario, under 20 seeds | never recover | base missed |
| --- | --- | --- |
| before | 20 | 56% |
| with the first rule alone | 12 | 39% |
| with both | none | 2.8% |

Two independent models then narrowed a real origin's line, which that mend kept overfull. Twelve viewers at a cover of 1.25 skipped 154 to 318 of 956 with it, and 0 to 49 without, and went on skipping.
Viewers who shared nothing had 7 to 29% fewer pictures at a cover of 0.7. That takes only one ordinary fault, where this bug takes a whole audience on thin links. The origin's receipts look the same in both.

**Test.** `TestSimulatedFewViewersOnThinLinksRecoverBesideAnAmpleOrigin` is expected to fail, under K15.
