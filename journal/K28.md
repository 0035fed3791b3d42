# K28: a relay that overstates its upload costs its viewers segments

**Open, in part.** A relay that said 15 Mbps, on a link of 3.5, took 24 viewers where it could carry 16. Those whom it kept skipped up to 25 s before it had queued the rest. Some of the first to come were among
the queued, since they had opened new sockets in the crush. With 17, eight went on skipping: they were told that they were queued, but kept their places, and were too few to show a strain.

**Cause.** Places follow from the operator's word, and the relay learns better only when most sources go without a base.

**Tried.** [relay-3](relay-3.md) finds the strain, and queues the latest. To find it before anyone skips, the relay would have to tell a child that is falling behind from a newcomer that is catching up. That was not tried.

**Test.** `TestARelayThatOverstatesItsUploadCostsItsFirstViewersNothing`, which is expected to fail.
