# base-42: two fast viewers among many slow ones were not counted in the supply

**Found by** a model's independent test of the promises, and traced by the author of the mend to [base-41](base-41.md).

**How it showed.** Twenty viewers who gave little or nothing were queued. Two of 10 Mbps then brought the cover to 2.6, but one viewer was still told `no_room` 45 s later.

**Cause.** So that a boast gains little, no parent counted for more than four usual shares. Where most parents were slow the usual share was next to nothing. So a viewer that had its whole base from the fast two read a cover of 0.4,
and told that to its children. In simulation this could last for over a minute.

**Mend.** A parent's share also counts as far as it has lately been delivered, which cannot be boasted. Of 60 simulated runs, 16 had a spell of such readings before, and none after.
Those with a viewer under 99% went from 12 to 1, which is left to [base-43](base-43.md).

Those runs had an earlier form of base-41's mend. With its last, none of 60 fell short, and on real processes the queue emptied within 20 s.

**Test.** `TestSimulatedTwoFastViewersEmptyTheQueue`.

**Cost.** None was measured. A boaster can now raise a viewer's sample by as much video as it really sends that viewer.
