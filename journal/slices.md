# Files in slices

**Decided.** A CDN's file is cut into eight slices of a steady size, which the mesh treats as layers of equal worth. A range buys the rest.
Viewers who share buy their part first, and some of them buy the whole file, so that uplinks do not wait for it to spread from the origin.
The first file, and the last block of every other, come from the viewer's own CDN. The code is `core/peer/files`.

## The problem

A loader for somebody else's player must hand over whole files, and a CDN charges for each request. With slices for layers, the tide says how much of the front of a file
the mesh carries, and the rest is one range. A first trial reached 0.88 of the bound at a delay of three segments, but only 0.6 at one and a half.

All figures are `saving_of_bound`, simulated, one run each. The hard case is 3 Mbps in files of 2 s that vary by a quarter, a delay of 3 s, and half of the viewers sharing
0.3 of the upload that all need. Their acknowledgements and headers are so large a part of that upload that a long delay reaches only 0.92. The trial's knobs are in 3b4e97ee.

## Where the bytes went

Almost nothing was late: under 0.1% of a file was aimed for and then bought. Uplinks were **idle**, for 29% of the time at 2,000 viewers.
Counting the busy ones in each fifth of a second showed three holes, at 10,000 viewers:

| from the signing, s | 0 | 0.2 | 0.4 | 0.6 | 0.8 | 1.0 | 1.2 | 1.4 | 1.6 | 1.8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no seeding | 0.69 | 0.35 | 0.13 | 0.50 | 0.76 | 0.79 | 0.70 | 0.54 | 0.49 | 0.59 |
| seeding | 0.83 | 0.43 | 0.48 | 0.86 | 0.93 | 0.88 | 0.64 | 0.63 | 0.86 | 0.91 |
| and equal priority, at 1,500 viewers | 0.87 | 0.51 | 0.54 | 0.88 | 0.94 | 0.94 | 0.89 | 0.87 | 0.90 | 0.91 |

The last file's time runs out, the next has yet to spread, and then the first slice ends before the second has spread behind it. What is left is the wait for the manifest.

## What each change gained

Each row is against the same code without it. They were added in this order, so later ones include the earlier.

| change | viewers | without | with | |
| --- | --- | --- | --- | --- |
| a viewer's first file may wait for its manifest | 600 | 0.667 | 0.689 | a bug: 3% of players always asked first, and never proved their CDN |
| the tide ignores lateness, and parents that hold fewer slices | 2,000 | 0.643 | 0.668 | with 0.7 of the upload, 0.750 and 0.805 |
| those who share buy the slices beyond their aim at once | 2,000 | 0.668 | 0.676 | with 0.7, 0.805 and 0.837. It costs 0.1 of a request |
| slices of the nominal size, in place of eighths of each file | 2,000 | 0.728 | 0.747 | there is no time to carry a large file's load over to a small one |
| no lanes | 1,500 | 0.713 | 0.765 | with many seeders. Lanes brought what had been bought |
| a file spreads until it is due, and not until it would be played | 1,500 | 0.749 | 0.767 | measured with a slack of 50 ms, which skipped 0.4% of files. It is now 150 ms |
| **seeding** | 10,000 | 0.667 | 0.791 | with 0.7, 0.779 and 0.842 |
| the first slice has no priority | 1,500 | 0.804 | 0.826 | |

**Seeding** is by those who share and whose players ask within 0.3 of a segment. They buy the whole file, and aim for one slice, so the tide rises for the rest.
It makes the saving almost independent of the audience's size. At 1,200 viewers it gains nothing (0.816 and 0.822), and at a delay of three segments it may cost 0.01.
We tried it at 600 first, and nearly threw it away. It fades out as the tide nears the whole stream: with upload to spare, an earlier form that did not fade took 0.94 down to 0.71.

The tide aims for 1.1 of the supply while blocks are of their usual age, which is later than in a layered stream. A fixed 1.2 was best in the hard case at 600 viewers (0.81 for 0.69), but took a long delay from 0.91 to 0.86.

**Long files** were a surprise at full size: with 6 s and a delay of 9 s, the hard case reached only 0.68. Such a delay did not count as short, though its blocks are three times as long,
and the parents' lateness swung through each file, so aims were chosen at its worst. At 700 viewers, from 0.780, the rules for a short delay gave 0.829, averaging the lateness 0.804, and both 0.841.
At 10,000 it is now 0.75, which still misses 0.80. A block of 36 kB takes such an uplink 0.16 s, and a file can have only 63, so the next thing to try is more seeders for long files.

## What failed

| trial | result |
| --- | --- |
| twice as many seeders | 0.777 for 0.791, and 0.772 for 0.842. They ask late, and have nothing to send until then |
| everyone buys early, not only those who share | no gain, for 0.15 more requests |
| a higher aim, with only the next six blocks asked for, in order | 0.770 for 0.778. Uplinks were busier, but with refusals and duplicates |
| no favour for the fast in choosing who takes a slice | 0.817 for 0.826 |

## Another viewer's bytes

Under a shared URL, a full mesh would give a viewer the signer's advert or watermark without any request that could show it. So the last block, of 4 kB or more, never comes from the mesh,
and its range is open, so that the length shows too. That costs 2 to 3% of the saving where upload is ample, and nothing where it is short. It also makes every file need the viewer's token.

A mark that leaves a file's length and last block alone shows only in a file that is bought whole, in a range that happens to cover it, or to [the signer's second session](../docs/operators/as-is.md). No rule short of fetching every byte finds it at once.
At first only a viewer's first file was bought whole. In Chromium behind nginx, a viewer whose files began to have one byte changed in the middle was then given 20 unmarked files of 20, with no end in sight.
So one file in 64 is now bought whole. That costs at most 1.6% of the saving, and adds as much to what comes twice. The runs in this entry are too short to show either.
