# base-41: a small origin sent a late block to everyone but the viewer who could spread it

**Found by** a model's independent test of the promises.

**How it showed.** An origin of 2 Mbps fed two viewers of 10 Mbps, ten of 0.1 and ten who did not share, at a cover of 2.6. With no fault, up to 15 of the 22 skipped the same segment.

**Cause.** A block's first copies sometimes went only to children who could not pass it on. When it was late, the fast child said that it needed it. But further copies go to those who have claimed least, and the fast one had claimed most.
Each copy also puts a block further back, so after a dozen it waited behind the other layers until it was due. A larger origin owes some children the late base, whatever the others say. One that cannot send the base twelve times owed it to nobody.

**Mend.** Such an origin owes its eldest child a late block of the base, once three copies are out and all who were offered it say that they cannot send a whole base. The eldest is the one that has served longest, of those that claim upload for eight bases.

| simulated, 18 seeds | runs with a viewer under 99% | such viewers |
| --- | --- | --- |
| before (12 seeds) | 12 | 198 |
| the eldest never loses its turn | 12 | 110 |
| a child says that it needs a block which only slow parents hold | 17 | 166 |
| the eldest is owed the block, whoever has it; but liars then kept blocks from the honest for longer | 2 | 2 |
| it is owed a block that only the slow have (60 seeds) | 4 | 4 |

On real processes, the same case played 2,900 of 2,900 with the earlier of those two, and 2,845 of 2,870 with the last, where one newcomer was under 99%. What is left is [base-43](base-43.md).

**Test.** `TestSimulatedTwoFastViewersCarryTheBaseFromASmallOrigin`.

**Cost, and limits.** The eldest may be a liar. It then takes one more copy of each such block, which is at most one copy of the base. An audience whose fastest viewers have under eight bases gains nothing.
