# lim-17: one wrong tracker set a newcomer's time

**Found by** a review of the limits.

**Cause.** In an audience of over about 12,000, or in a surge, a newcomer asked no second tracker until its appointment.

**Fix.** The audience's size no longer counts. With three trackers or more, that doubles the visits of newcomers, until the trackers find a surge. `TestANewcomerAsksASecondTrackerHoweverLargeTheAudience` shows it.

**Open** in a surge. `TestANewcomerInASurgeIsNotLeftWithOneWrongTrackersTime` is expected to fail.
