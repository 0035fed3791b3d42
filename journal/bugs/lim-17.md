# lim-17: one wrong tracker sets a newcomer's time

**Found by** a review of the limits.

**Cause.** In an audience of over about 12,000, or in a surge, a newcomer asks no second tracker until its appointment.

**Open.** Asking a second doubles the visits of newcomers, which trackers can afford only outside a surge.

**Test.** `TestANewcomerInASurgeIsNotLeftWithOneWrongTrackersTime` is expected to fail.
