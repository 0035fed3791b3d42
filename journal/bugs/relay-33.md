# relay-33: the origin now and then counted viewers who were in a relay's queue

**Found by** a model's independent test of the mend to [relay-30](relay-30.md).

**How it showed.** Ten viewers waited at a lone relay, and nothing changed. Besides `relay_queued` of 10, the origin counted up to four as queued, and `base_on_time_ratio` wandered between 1 and 0.2. Before that mend both were steady.

**Cause.** A queued viewer's Hellos go to its relay, but went to a real tracker while it was dialling again. It dials when its peer wakes, which is often to say Hello.

**Mend.** They go to the relay then too, if the last to answer was full. **Test.** `TestTheTrackersHearNothingWhileAQueuedViewerDialsAgain`.

**Cost.** If the relays die while it is queued, the trackers hear from it only after it has tried each twice.
