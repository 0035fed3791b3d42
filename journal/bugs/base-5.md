# base-5: Newcomers put out those who were there first

**Found by** the independent review of f5c650e.

**Showed.** Sixteen who bring little join twenty who are watching, and take the cover to 0.98. In 18 simulated runs of 24, one to three of the twenty went to the queue, mostly for good.
Real processes did the same (K18).

**Cause.** The crowd withdraws within seconds, but the cover reads low for seconds more. Meanwhile anyone who did not pay its way might give up its place, and seniority only lessened the chance.

**Mended.** A viewer heeds a low cover only once that has lasted: up to 8 s for an old hand, and less for a newer one (`peer/admission`). Skips still shed it at once.

**Cost.** When fast viewers leave and there is no newcomer to go first, the mesh stays overfull for up to 8 s longer. Where they leave a cover of 0.87, about 90 of 90 are under 99%,
where 63 were, and each skips 3.1 segments before it is queued, where it skipped 2.7. Where they leave 1.19, the collapse of [base-6](base-6.md), since mended, came a few seconds sooner.

**Tests.** `TestSimulatedPoorCrowdPutsNoWatcherOut`, `TestTheNewestAndThoseWhoBringLeastAreShedFirst`.
