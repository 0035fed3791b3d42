# sec-34: Liars who came first held the origin's places

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Showed.** 100 children from 100 networks, there before the audience or at a restart, swallowed the base: twelve viewers had 38% of their pictures. With a new address at each try, they had none.

**Cause.** The liars were owed most of the upload, for coming first. They won every race for a place that turned over. And an honest child that did get in was offered the upper layers, which only it wanted, and so was taken for greedy.

**Mended.** The base goes by [turns](sec-9.md). A Subscribe says whether the viewer is *unfed*, and if the stream has been leaving for a delay, such a viewer's source is given one place more, up to what the origin can afford.
Until then no child that lives on the origin's base makes way. One that has claimed little is believed, whatever else it was offered, and copies that went out before anyone could ask do not count against a late block.
Twelve viewers now keep the picture among 30 liars at 4 Mbps, 100 at 12 and 300 at 30, whether those claim or stay silent or some do each, and keep their addresses or change them.

**Cost.** Liars can fill the origin to 15% of its upload in upkeep. One more flag in Subscribe.

**Left.** Liars on more networks than the origin can afford places (21 for each Mbps, and 400 at most), or so many that the honest children's part of its upload is under about one and a half copies of the base.
To the origin, twelve liars who say that they feed each other are the same as the audience, so it can only divide its upload among all who might be. Tickets make a place cost something.

Liars who are silent, and then all claim for 6 s in each 20, take 5% to 17% of the pictures in each of the three cases above. While they are silent the honest are sent all that they ask for,
and are charged for it. When the liars speak, the honest are last in turn and too greedy to be believed. Presuming that the silent have claimed what is usual did not help, and lost to steady liars.
Charging by how many are claiming, believing by that charge, and holding what is owed to half of each round left 5% to 13%, and let liars win too much of a small origin.

Steady liars can still take a segment now and then: one in 119 runs of a minute, with `LAYERMESH_SEED=15` at a7c2229. An honest child's turn goes to the block that has waited longest since it was offered to anyone.
Offers to liars keep a nearly due block fresh, so the turns went to younger segments. Putting such a block first mended that run, but among 130 liars did no better on eight seeds, and was not kept.

**Test.** `TestLiarsWhoComeFirstCannotTakeTheOriginsPlaces`, `TestLiarsWhoComeFirstGainNothingByAnyTrick`. Still failing: `TestLiarsOnMoreNetworksThanTheOriginHasPlacesCannotTakeThePicture`, `TestLiarsWhoClaimInBurstsCannotTakeThePicture`,
`TestSteadyLiarsInHalfOfTheOriginsPlacesCannotTakeThePicture` (130 liars leave 82%) and `TestSteadyLiarsWhoComeFirstTakeNoSegmentWithLuck`.
The last was seed 15's run. [K15](K15.md)'s mends dealt its luck afresh without mending this, and so did those of [test-7](test-7.md#seeds-27-to-65). It is now seed 7's; of seeds 1 to 60, 55 and 60 fail too.
`TestLiarsWhoComeFirstCannotTakeTheOriginsPlacesWithLuck` is the one run of seeds 1 to 200 in which liars who keep their addresses take some.

**Since then,** [one order of blocks](../one-order-of-blocks.md) has replaced the turns and what was owed by length of service. With a relay that the broadcaster vouches for, this attack takes nothing.

## Another attempt with no relay

Children who feed each other need fewer blocks at a time than those who swallow them. So a claimant's charge was multiplied by the part of the ripe base that it said it needed (commit 329b0fa4). Twelve viewers, in virtual time:

| pictures | as it is | least need first |
| --- | --- | --- |
| 150 liars at 4 Mbps, eight seeds | none | 0 to 75%, with a mean of 32% |
| 70 at 4 Mbps, eight seeds; 130 or 200 at 12 Mbps, four | all | all |
| 100 at 12 Mbps and a freeze of 7 s ([sec-62](sec-62.md)), four seeds | 90 to 93% | 93% |

The cube of the need, with the same for a block's rank, gave a mean of 34%. Giving the neediest child's place away first changed nothing.
It was not kept. No run was watchable, a liar need only ask for fewer blocks at a time, and an honest child that has no other parent would go last.

**The first row cannot be mended.** Those 150 can act as twelve audiences like the real one, each of which feeds itself from one copy of the base. The origin cannot tell which of the thirteen is real, and can send ten copies.
