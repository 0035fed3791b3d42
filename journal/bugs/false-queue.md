# false-queue: newcomers queued themselves in a mesh that had room

**Found by** simulating `rtc-tight` with 100,000 viewers. Two newcomers in five joined the queue at a cover of 1.45. Each lost 11 s or more, and one never had a picture.

**Cause.** A parent divides its upload among all its children, but a child counted an inviter as nothing until it had served. In a rush the cover therefore read 0.7 to 0.9 for ten seconds, and the gate believed it at once.

**Mend.** In a tight mesh an inviter counts, for no more than a usual share. A newcomer overlooks a shortfall while the mesh is on time, and nobody queues for lateness alone. See [the design](../a-place-before-a-picture.md).

**Tests.** `TestNobodyIsQueuedByACoverThatReadsLowInTheFirstSecondsOfARush`, `TestLatenessAloneQueuesNobody`, `TestAnInviterAddsNoMoreThanAUsualShare`.

**Cost.** Three false inviters can add three usual shares to one viewer's sample, while it believes in a cover under 1.22. Parents that claim to be queued could already add six.
