# The fault explorer's runs

All are simulated, with `layermesh explore --from N --seeds M`. [The journal](../fault-explorer.md) has the causes and the mends, and
[docs/results.md](../runs/release-0.2.md#simulated-on-both-wires) the latest run.

## Counts

| commit | failed, of the seeds that fixes were made against | of fresh seeds |
| --- | --- | --- |
| a2e34a1, the first peer | 53 of 200 | |
| ec89b07, with the tide and admission | 44 of 200 | |
| after five more fixes | 6 of 200; 30 of 700 | |
| ce8bc3c | 84 of 2,000, 3 of them the lab's rounding | |
| d34a6c4 | 58 of 2,000 | |
| 5e5c376 | 46 of 2,000 | |
| 3545051 | 44 of 2,000 | 32 of 2,001 to 3,000 |
| 1b26b97 | 18 of 2,000 | 13 of 2,001 to 3,000; 11 of 3,001 to 4,000 |
| dbcc816 | | 17 of 4,001 to 5,000, and **4389 gave a wrong answer** |
| 26f1253 | 17 of 2,000 | 15 of 5,001 to 6,000, and **5922 gave a wrong answer** |
| 61066ad | | 12 of 6,001 to 7,000 |
| 8086e8b | 9 of 2,000 | 5 of 6,001 to 7,000 |
| 305229b | 27 of the first 6,000 | 35 of 4,000; 10 of 12,201 to 14,200 |
| 7e84d29 | | none of 12,201 to 14,200, which was luck |
| aeaf719 | 3 of 2,000 | 2 of 14,201 to 16,200 |
| 7b306cc | | 4 of 16,201 to 18,200, which all fail at aeaf719 too |
| 151ec4d, 1cfe22e | none of 2,000 | 4 of 20,001 to 22,000 at the first, and still just before 02923b1 |
| 76b3a97 | none of 2,000 | 1 of 22,001 to 24,000 |
| 79800cf | | 20 of 1,000 from 1000001, **three with a violation** |

Holding the base promise from a cover of 1.25, and not 2, failed 11 of the first 200 seeds and not 4 (at 1f4c172). f4b501f changed 16 of the first
7,000 scenarios, and all 16 pass.

## What was left

**At 1b26b97,** none of the 4,000 had a violation. Of the 42 failures, 38 missed the base with upload to spare, one missed it after healing, and three
had low quality after healing, two of them among the 38. In 2280 and 2775 nobody was left to score. The first 18:

- **A cover of 2.0 to 2.3 that is suddenly asked for more**, by the opening rush, a crowd or an outage (341, 525, 674, 809, 1601, 1788, 1852).
  Upper layers are given up too late, and the base is behind for a few seconds.
- **The fastest viewers slow down or vanish**, with a delay of 5.5 s (716, 869, 1459). They held the young base.
- **Uplinks under 110 kbit/s**, or under 200 and unknown (441, 733, 863, 1560, 1936, 1939).
- **296**: an origin of 470 kbit/s spends its first five seconds back mostly on handshakes and manifests.
- **1353**: of five viewers, two reach hardly anyone but the origin, which can send three copies and does not favour them.

**At 8086e8b,** none of the 14 had a violation. Ten missed the base with upload to spare, three missed it after healing, and 6899 had low quality.
Five of the nine had passed at 26f1253. They were an origin of three copies (296, 1175, 1353), an uplink cut to 18 kbit/s in an outage (441, which
lost three segments and not thirteen), the fastest half vanishing with a delay of 5.5 s (869), and 674, 1591, 1801 and 122, untraced.

Of 116 scenarios that had ever failed, 51 still did at 61066ad. On round trips that no tuning had used, **114 of their 153 runs failed at 61066ad, and
44 at 8086e8b**. The named scenarios did not pay for it (`layermesh sim NAME --viewers 2000`, seed 1), though the worst 1% of `rough` fell from 0.964
to 0.950. `hostile` owes some of its gain to [the price on priority](../request-floods.md).

| efficiency | `cup-final` | the same at 10,000 | `base-only` | `overload` | `rough` | `hostile` |
| --- | --- | --- | --- | --- | --- | --- |
| 61066ad | 0.936 | 0.934 | 0.769 | 0.783 | 0.906 | 0.839 |
| 8086e8b | 0.936 | 0.936 | 0.771 | 0.780 | 0.906 | 0.854 |

**At 76b3a97,** none of the nine fresh failures had a violation. Which seeds fail changes with any edit: 122 failed at two trials shortly before, as
its queue takes about 30 s to empty, and 4 of 30 near copies of it fail, as at a3909a5.

- **An uplink cut to between 6 and 17 kbit/s** (16823, 20578, 21000, 21107), where asking for the base takes much of it.
- **A cover of 2.0 to 2.2, among liars**, after a long outage or in the opening rush (16520, 17721, 21705). Near copies of 9424, 10373 and 14893 fail
  most times too. A crowd's handshakes alone take over a second of the whole audience's upload, about twice what its links need.
- **Five viewers fed by the origin, one of them a flooder** (17230). The rest fetch four layers and finish one or two.
- **An origin that can send only 3.4 copies of the base, after a long spell at a cover as low as 0.5** (22413). Whole segments are lost to all 190
  viewers until 35 s after relief has come. It fails at a3909a5 too, and we have not traced it.

**From seed 1000001, at 79800cf.** At facc666, 1000582 and 1001730 have no violation, under their own seeds or 1 to 8, though one viewer of the first
still misses the base. These remained:

- **The mesh collapses on an origin under 1.5 Mbit/s** (1000621, 1000723, 1000596), whose tracker takes 30 to 49% of its upload. **In 1000621 that
  gives a violation** at facc666: a viewer with no parent is turned away by the tracker for the last 40 s, so it has no word that segments are being
  made, and reports no skips. Those who have a socket use all that the tracker may send; after the first minute it let in 42 and turned away 1,120.
  The lab's tracker serves them ahead of its lobby, where the real one takes turns, so the lab may be the harsher; we have not measured that. The
  violation comes and goes with any edit, and neither it nor the collapse is mended.
- The audience doubles, and the tide falls too slowly (1000190). The tide aims above what gets through (1000133, 1000344).
- Slow first pictures among liars or symmetric NATs (1000223, 1000360).
- An uplink of 28 kbit/s (1000366), and a download that is underestimated (1000747).
- Not diagnosed: 1000211, 1000425, 1000451, 1000592, 1000669, 1000810, 1000825 and 1000881.

**From seed 4000001, at 85dbe7d,** 48 of 2,006 failed. At 3928d2c, 38 of those same 48 fail. One had a violation (4001778, late skips), which is [mended](../pause-detection.md). Of the eight worst that we traced:

- **Six are audiences that no mesh could serve** (4000100, 4000397, 4000955, 4001279, 4001432 and 4001699). The fast viewers are behind strict NATs, and can reach only slow ones, who must then carry everything.
  The explorer counts their upload all the same. In 14 of the 48, over three in ten of the audience are such viewers.
- Two miss the base in their first 20 s, when a whole audience arrives at once with a tenth of it corrupt (4000306, 4000728).

Another common kind is an uplink cut to under 50 kbit/s on the WebRTC wire.

**From seed 5100001, at 83c2e49,** 42 of 2,000 failed, by their last four digits: 0181, 0196, 0200, 0218, 0264, 0289, 0320, 0325, 0358, 0480, 0487, 0493, 0514, 0523, 0530, 0536, 0538, 0689, 0745, 0815, 0853, 0873, 0884, 0984, 0986, 1001, 1127, 1175, 1535, 1552, 1589, 1629, 1653, 1654, 1669, 1680, 1689, 1725, 1763, 1843, 1850, 1934. [Two had a violation](../runs/release-0.2.md#simulated-on-both-wires). The rest are not traced.
