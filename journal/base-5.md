# base-5: Newcomers put out those who were there first

**Open.** Sixteen who bring little join twenty who are watching, and take the cover to 0.98. In 18 simulated runs of 24, one to three of the twenty go to the queue, mostly for good.
Real processes do the same. A crowd that leaves the cover at 1.1 no longer does, since [base-4](base-4.md).

**Cause.** While the cover reads low, every viewer that does not pay its way may give up its place, and seniority only lessens the chance.

**Test.** `TestSimulatedPoorCrowdPutsNoWatcherOut`, which is expected to fail.
