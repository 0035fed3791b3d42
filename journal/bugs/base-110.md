# What the new mesh made worse

The spread, the quality, the download's window, admission and the seeder were each rebuilt and measured apart, and met late. Together they failed seeded tests that had passed at 99865c4.

## Mended

| fault | cause | mend |
| --- | --- | --- |
| A rush put a tight mesh behind, and up to 30 of 800 under 99% | Newcomers went back for old segments | [They no longer do](../first-picture-in-the-mesh.md), which costs the first picture in 3.7 s |
| The audit's `nats` missed 1,048 bases, against 33 | In the seeder's one order, an upper block that all three of its takers lacked outranked a base that 18 children lacked | No upper layer is offered while 70% of the children need one late base |

For the second, `strict-majority.toml` in the simulator's tests gives the share of the base on time, on three seeds:

| | |
| --- | --- |
| at 99865c4 | 0.96 to 0.97 |
| with the one order | 0.25 to 0.26 |
| a needed base ranks just ahead of a new upper block | 0.24 to 0.26. A wrong guess: the upper blocks that won were old ones |
| **no upper layer while 70% need a late base** | 0.83 to 0.91 |
| the same at 30%; while any child does | 0.87 to 0.92; 0.90 to 0.91. Fewer liars could then take the upper layers |

So the mend does not win it all back.

## Mended later

These kept their seeds and limits, and were marked as expected to fail. [Rushes and queues](../rushes-and-queues.md) has their causes and rates.

| case | limit | got |
| --- | --- | --- |
| `two-fast`, seed 2 | one viewer under 99% | ten |
| `slow-uplinks`, seeds 2 and 3 | 0.99 of the base | 0.989 |
| `base-only`, 150 viewers | an efficiency of 0.72 | 0.719 |
| the explorer's seed 441 | nobody short | two viewers; one missed 7 of 96 |
| its seed 1001470 | nobody short after healing | one missed 30 of 104 |

Seed 441 failed on every tree since the download's window. Which other seeds failed changed with almost every commit, so many of these tests stand near their limits.
For the same reason, base-10 and time-6, whose tests now pass on all their 8 and 16 seeds, may only have become rarer.

## base-111

**Mended.** Two browsers at an origin of 750 kbit/s stayed at four of five layers of 100 kbit/s. It showed in none of five runs on idle cores, and in two of six on busy ones.
The origin's children aim only for what it can send 1.2 times, and it told them its pacer's estimate. Late receipts take that down to its floor of 0.85, which is 584 kbit/s where 600 are needed.
It now tells them the rate of its line, which falls only when several children are held up for seconds. `TestABrowserFetchesAndSharesWhatIsNotVideo` is back at 1.5 copies.

**Cost.** If the line really is 14% under the stated upload, and there are only two children, they go on aiming for a layer that does not fit. In two simulated runs of four they then played 0.43 and 0.65 of the stream,
where all four played 0.86 to 0.96 before. The other two played all of it.

## Later: base-10 and time-6 on fresh seeds

From seed 101, nobody was under 99% in eight runs of `far` on WebRTC, four of `short-delay-outage` or one of `exodus`. So few runs rule out only a common failure.
About one far browser in seventeen still skips two segments or more, mostly before the base is owed.
