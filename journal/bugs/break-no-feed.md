# break-no-feed: the end of a break was taken for a lost feed

**Found** by a trial of `doctor`. Just after a break it once said that no files were arriving. With a CDN that takes 0.9 s, it does every
time.

**Cause.** The encoder ended the break when the next file was listed, and the swarm was idle until that had been fetched and signed.

**Fix and cost:** A break excuses silence until two files and a second after its last. So a packager that stops in a break is now noticed
too.

**Tests:** `TestTheEndOfABreakIsNotTakenForALostFeed`.
