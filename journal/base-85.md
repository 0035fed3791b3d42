# base-85: The origin starves a few viewers whose own downloads are narrow

**Found by** the explorer, as seed 7500003 ([K15](K15.md)). The mend was made in the simulator.

**Showed.** Eleven viewers had uplinks of about 110 kbit/s and downloads of about 290, for a base of 168. The origin could send that 48 times. They missed over half of it, were queued, and never recovered.

**Cause.** One block takes such a download about 130 ms, so every receipt told of a queue, and the origin [took its own line to be full](base-50.md). It cut 8 Mbps to 0.67, a little every 2 s.
It kept to what its children lack only for the first delay. And it reckoned that from all the upload that they claim, though two thirds of theirs went on headers and requests.
At so low a rate a few receipts were prompt, so the cut seemed to have helped, and was never undone.

**Mend** (`core/seeder/line.go`). Only a flood, in which most slices are stuck, cuts the line below what the children lack. The first 80 kbit/s of each child's claim is not counted.

| that scenario, under 20 seeds | never recover | base missed |
| --- | --- | --- |
| before | 20 | 56% |
| with the first rule alone | 12 | 39% |
| with both | none | 2.8% |

**Tests.** `TestALineThatOnlyQueuesIsNotCutBelowWhatThinChildrenLack` and `TestSimulatedFewViewersOnThinLinksRecoverBesideAnAmpleOrigin`. Both fail without the mend.

**Cost.** A line that really is smaller than what the children lack stays overfull until its slices are stuck. Upper layers wait a little longer for a line that has been cut.
An independent tester narrowed a real origin's line under viewers who shared nothing. At covers of 1.25 and 1.43 nothing was lost. At 1.13 their pictures fell from 95% to 90%, in one pair of runs, and at 0.7 by 7 to 29%, in four. Those left out were told `queued`.

**Open.** Some of the eleven are still under 99%, as two were with no cut at all. That is left under K15: `TestSimulatedFewViewersOnThinLinksMissNoBaseBesideAnAmpleOrigin` is expected to fail.
