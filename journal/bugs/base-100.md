# base-100: newcomers miss what the origin's disk has damaged, though others hold it

**Found by** an independent model, on the real programs.

**How it shows.** The origin is killed, three segments that are not yet due are damaged on its disk, and it starts again. Two viewers join at that moment. Each skips up to three of those segments, in three runs of four, and so may have under 99% of the base.
The earlier viewers play them all, and the encoder still has them. With no damage nobody skips, in two runs of two. The skips are reported, and no wrong byte is played.

**Cause.** The origin leaves out what it cannot read, and asks nobody for it. With no lone tracker, the newcomers at first meet only it and each other. In the run that was traced, they met the earlier viewers after about 5 s.

**Tried, and undone.** The origin answered `412` once, so that the encoder handed over again all that was not yet due, as after a lost disk. That repairs the files.

| the encoder's line | without it | with it |
| --- | --- | --- |
| loopback | newcomers skipped in 3 runs of 4 | nobody skipped, in 5 runs |
| 0.25 s for a segment | nobody skipped | nobody skipped |
| 0.5 s | nobody skipped | a newcomer skipped one |
| 0.75 s | nobody skipped | **everyone** skipped one, and the encoder dropped 7 s of video |

The slow lines had one run each. The whole delay's video goes ahead of the live segment, which is too much to pay for a few newcomers. A mend must ask for the damaged ones alone, and the ingest has no way to say that.

**Fix.** [The ledger](../the-ledger.md) answers `412` while it lacks any such video, and the encoder hands it over again.

**Test.** `TestAnEncoderMendsWhatTheDiskHasDamaged`.
