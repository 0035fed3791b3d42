# lim-17: one wrong tracker sets a newcomer's time

**Found by** a review of the limits.

**Cause.** In an audience of over about 12,000, or in a surge, a newcomer asks no second tracker until its appointment.

**Options.** To ask a second always doubles the visits of newcomers, which trackers can afford only outside a surge. To ask it later only moves that cost into the rest of the surge.

**Mend.** Each parent's report says how far the origin's clock is ahead of its stamps, in two bytes. Parents are not believed, but if the origin or a quarter of them disagree with a viewer that has asked only once, it asks again.
That costs no visit while the trackers agree. Liars can cost each newcomer two visits at most. A tracker that is fast by under about half a second is not noticed, and its viewers play that much early.

**Tests.** `TestANewcomerInASurgeIsNotLeftWithOneWrongTrackersTime`, `TestANewcomerInASurgeAsksOnceUnlessItsParentsDisagree`.
