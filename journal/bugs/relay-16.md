# relay-16: a segment that was handed over again did not reach a relay's viewers

**Found by** the independent check of the promises. The second and third causes were found by the author of the mend.

**How it showed.** An origin lost its disk 0.1 s after signing a segment. The encoder handed it over again ([num-8](num-8.md)), 1 s before it was due. The mesh played it, and a relay's viewer skipped it.

**Causes.** There were three, and each was enough.

- The relay already had the manifest, and only a newer one or a notice showed it to be in touch. So it held the base, and told its viewers that it had no stream.
- If the numbers then jumped, the first manifest after the jump pushed what was not yet due out of the relay's store. The relay's own peer puts such a manifest off, but the store did not.
- A viewer that comes back to a relay is sent the newest manifest before any advert. It took an old segment that nobody offered for a lost cause, and did not think again while manifests were overdue.

**Mend.** A relay serves for 2 s after any base has come whole. Its store puts off a manifest as its peer does. A viewer that has just been given a place leaves no segment for lost.

**Tests.** `TestASegmentThatComesBackLateReachesARelaysViewers`, `TestAJumpInTheNumbersDoesNotCostARelaysViewersTheSegmentBeforeIt`, both in virtual time.

**Cost, and limits.** A relay that gets old blocks but no new manifests keeps its viewers up to 2 s after the last base. They still need a few round trips more than the mesh: the test leaves them 0.8 s.
