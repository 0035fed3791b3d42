# base-13: Two late bases tied, and neither was finished

**Found by** the runs that were made to measure the mends.

**Showed.** In a rich mesh, a newcomer behind a strict NAT had one parent for its first 6 s. It skipped three segments after its first picture, though it was sent about a base a second throughout.

**Cause.** A priority is a byte, and every endangered block of the base overflowed it. The last two segments so tied, and chance divided the viewer's two or three slots between them. Each fell due a few blocks short.

**Mended.** The highest priority that a block can have rises with its age, by more for a segment than chance adds, if the delay is up to ten segments. Parents go by the same figure.

**Left.** Whether a newcomer that can reach few others finds enough of them in time is still a matter of luck. With one parent it also takes that parent's queue for its own download's, and stays at the base for some seconds too long.

**Test.** `TestOfTwoBasesInDangerTheOneThatIsDueFirstIsFinishedFirst`.

With more than ten segments in the delay, chance could still outweigh a segment's age. So among endangered blocks of one priority, age now decides
before chance does, to a 128th of the delay: `TestOfTwoShortBasesInDangerTheOneThatIsDueFirstIsFinishedFirst`.
