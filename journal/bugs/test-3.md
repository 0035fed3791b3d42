# test-3: The core's tests fail on seed 51

**Found by** the independent review of f5c650e.

**Showed.** `make test-seeds SEEDS=51` met a queue of 1.005 s in a narrow download, against a limit of 1 s (K31).

**Cause.** A jam was seen only when every frame of a fixed half second was late. One that began just after such an epoch had to last the next as well.

**Mended.** The first late frame begins an epoch. In 20,000 runs the longest queue fell from 1.05 s to 0.74 s, and the median from 0.53 s to 0.46 s.

**Tests.** `TestAnUnluckyLinkIsNotFlooded`. `TestTheQueueLeftByAFallInTheLinkIsDrained` required its fall to leave a queue of 2 s, which can now be 1.3 s.
It keeps that fall and its limit on what is left, and has a deeper one that does leave 2 s.
