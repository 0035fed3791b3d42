# The fault explorer

**Problem.** The named scenarios share one ladder, one segment length and one delay, and their faults are gentle. A policy tuned on
them can break a promise anywhere else. `layermesh explore` draws all of that afresh for each seed ([docs/lab.md](../docs/lab.md)).

**Choices.** Audiences are small (2 to about 100 at the start), because rare orderings come from many runs: 2,000 seeds take about 30 CPU-minutes.
Each draw stays where a good mesh could keep every promise: the origin can send three copies or more, and each download has room for
twice the base. The 99% promise is enforced through faults only at a cover of 2 or more. Those limits were fixed before the first
run, and have not been moved since.

## It catches a broken promise

Each promise was broken on purpose by one edit to d5c48f7, and seeds 1 to 40 were run. With no edit, 3 of them failed: two for
a missed base and one for low quality.

| edit | seeds that failed, and how |
| --- | --- |
| blocks are not checked | 4: wrong bytes |
| segments are played 150 ms late | 12: played at the wrong time |
| skips are not reported | 26: out of order |
| every 25th segment is dropped | 30: base missed with upload to spare |
| the origin skips a number after a restart | 10: gap or reuse in numbering |
| a viewer is never told `queued` | 6: silently starved |

`TestBrokenPeersAreCaught` keeps three such checks in the suite.

## What it found

| peer | seeds that failed |
| --- | --- |
| the first (a2e34a1) | 53 of 200 |
| with the tide and admission (ec89b07) | 44 of 200 |
| with the fixes for the third to the seventh finding below | 6 of 200; 30 of 700 |
| ce8bc3c | 84 of 2,000 |
| d34a6c4 | 58 of 2,000 |
| 5e5c376 | 46 of 2,000 |
| with the fixes in this list (3545051) | 44 of 2,000 |

- **Greedy viewers captured the origin**, and the mesh went dark for good at a cover of 4 (seed 61). The origin believed both their
  speed and their priorities.
- **A pause made a viewer think that its download was 2 kbit/s**, and it took 80 s to learn better (seed 4).
- **An outage queued everyone.** The burst of skips at its end looked like a collapse; queued viewers then dropped each other, and
  made one (seed 172).
- **A queued viewer fetches almost nothing**, so no parent could prove itself, and it kept a stale reading of the supply for ever (seed 93).
- **Slow parents were shunned as liars**, and so refused as children too, until some had only the origin (seed 113). Merely doubting
  every silent parent cost `hostile` dearly (0.789 to 0.723, at 800 viewers), since shunning also shut out the greedy. Now only one
  that claims to be fast is shunned.
- **Up to 32% of a slow mesh's upload went on handshakes**, in search of parents that did not exist (seed 26). Dials now have a budget.
- **A viewer that was cut off let its reading of the supply decay**, and queued itself on its return (seed 62).
- **An upload estimate could stay at its floor for good**: nobody asks a slow parent, so nothing measured it again (seed 636). An
  absence of receipts now counts as evidence. The origin ignores receipts: where children's downlinks were full, they made every
  uplink look slow (seed 580).
- **A small origin spent 43% of its upload on handshakes** (seed 296), and is now sent fewer viewers. That seed still fails.
- **A viewer could go ten segments in the dark untold**, if it was still `joining` after a whole delay (seed 498), or if one lucky
  picture started the count again (seed 1627).
- Two faults were the lab's own: a burst after a throttle (see [the simulator](simulator.md)), and a rounding error in the audit of
  departures, which accounts for 3 of the 84.

Tried without clear gain, and dropped: sweeping the base twice as hard at the origin (16 of 700 failed either way), and letting
queued viewers pass manifests to each other (16 of 500, against 17).

## The last 44

Any change moves a marginal seed across the line, so single seeds prove little. We kept the 70 to 80 scenarios that had ever failed, and
ran each three to five times with its longest round trip a millisecond longer each time. The counts below are of those *hard runs*,
on working trees, before and after a mechanism was added, at times with another small change between. The [admission changes](crowds.md) were made meanwhile, and share the credit for the totals.

| cause | seeds | mend |
| --- | --- | --- |
| After an outage the origin sent one copy of every layer before it made sure of any base block | 443, 1815 | [The base first](seeding.md#when-the-origin-is-behind). A viewer that is behind on any base also drops its upper layers: 69 to 64 of 216 |
| Viewers spared an idle origin that was most of their supply, and queued at each other | 11, 1450 | It is spared only while its share is small. Low quality: 20 to 4 of 216 |
| There, nothing showed that the tide was too high | 1130, 1703 | The yield falls while a viewer misses its aim: 11 to 0 of 336 |
| A choked uplink | 292, 1690 | [Noticing it, and asking frugally](choked-uplinks.md) |
| Slow viewers fed each other, beside fast ones who did the same and so were never idle | 122, 1627 | One whose links give under half the usual supply looks further, and may spend more on it. Missed after healing: 14 to 3 of 192 |
| Liars, whom everyone shuns, were always first back at the origin | 1749 | [A child that made way waits a minute](seeding.md#when-the-origin-is-behind) |

Tried without clear gain, and dropped: counting the origin's places by trust (64 of 216, against 65), passing over its silent children
(62 of 237, against 65), capping the supply that a viewer will believe (65 of 237, against 59), and going back for fewer segments on
joining (57 and 58 of 336, against 58).

## From 44 to 17

`layermesh explore --from N --seeds M` gives:

| seeds | 3545051 | 1b26b97 | |
| --- | --- | --- | --- |
| 1 to 2,000 | 44 fail | **18 fail** | the fixes were made against these |
| 2,001 to 3,000 | 32 fail | **13 fail** | no fix was made against these |
| 3,001 to 4,000 | | **11 fail** | run once, last of all |

None of the 4,000 shows wrong bytes, a wrong order or time, a gap in the numbering, silent starvation or a panic, though a near copy of
seed 292 [still could](choked-uplinks.md) starve a viewer untold. Of the 42, 38 miss the base with upload to spare, one misses it after healing,
and three have low quality after healing; two of those three are among the 38. The other two, 2280 and 2775, are faults of the draw: everyone leaves, and there is nothing to score.

The 18 are of these kinds, as far as we traced them:

- **A cover of 2.0 to 2.3 that is suddenly asked for more**, by the opening rush, a crowd or an outage (341, 525, 674, 809, 1601, 1788, 1852).
  Upper layers are given up too late, and the base is behind for a few seconds.
- **The fastest viewers slow down or vanish**, with a delay of 5.5 s (716, 869, 1459). They held the young base.
- **Uplinks under 110 kbit/s**, or under 200 and unknown (441, 733, 863, 1560, 1936, 1939).
- **296**: an origin of 470 kbit/s spends its first five seconds back mostly on handshakes and manifests.
- **1353**: of five viewers, two reach hardly anyone but the origin, which can send three copies and does not favour them.

A further thousand, 4,001 to 5,000, were run at dbcc816. Seventeen failed, and **4389 gave a wrong answer**: two newcomers at 60 kbit/s, whose
only parents were as new as they, were told `off_air` for seconds in the middle of the broadcast. The tracker now says whether anyone has lately
reported a picture, in a spare bit of its reply, and that seed has no violation. At 26f1253, 17 of the first 2,000 fail, and 15 of 5,001 to 6,000.
Among those, **5922 gave a wrong answer**: in a mesh with half the upload that the base needs, a queued viewer whose parents
had no newer manifest either said `off_air` for 2.5 s, and then reported three skips up to 3.6 s late. It is of the same family as 292 and 4389:
neighbours' silence is poor evidence that a broadcast has stopped. A viewer now [asks a tracker instead](off-air.md), and none of the three has a violation.

## From 17 to 9

The hard set was now the 51 scenarios, of 116 that had failed before, that still failed at 61066ad in one of two runs. For each we printed, second by
second, where the whole audience's upload went and how much of the base it held at each age. We expected upper layers given up too late,
and mostly found other things. The counts are of hard runs on working trees; a difference under about 6 is noise.

| cause | seeds | mend | failed runs, without and with |
| --- | --- | --- | --- |
| Shunned viewers dialled again and again. The handshakes took a third of a slow uplink and were not counted, so its estimate fell too | 1601, 5469 | The driver leaves them unanswered (6bd870f) | 57 and 45 of 102 |
| A boaster was first with an opinion of the supply. Everyone repeated it, and read a cover in the thousands for seconds | 5393 | Believe at most twice what the parents' shares bear out (bf9a501) | 76 and 65 of 153 |
| Uploads that were only guessed raised the tide as a slow crowd came | 809 | Count a guess as 1.5 base layers at most (cdf0348) | 75 and 65 of 153 |
| At a cover of 2, a crowd went back for a whole delay of base | 4298 | That takes a cover of 4 (d98aaf8) | 77 and 65 of 153 |
| A choked viewer went on shaking hands and dropped its last parents. A parent with stuck blocks kept its estimate for as long as it kept sending | 1860, 4653 | 148fa58, 9503104 | 55 and 40 of 95, with other trials |
| When the fast vanished, the rest kept their aim and counted them as holders, and the origin sat idle on offers that nobody would take | 869, 5192 | Retreat when a third of the parents are quiet; offer more while idle (f955672, 99c0d64) | fewer viewers missed, in about as many runs |
| A small origin, on its return, sent every child every manifest | 296 | It rations them while it is behind (8b75be8) | helps some runs; the seed still fails |
| The origin spent over half its upload on upper layers while the base was late | 4683, 5551 | Two copies of the base for each of the rest, and more while it is taken late (85b5b98) | 102 and 85 of 190 |
| Liars who share among themselves decline the origin's probes, which it takes for proof | 2835, 4248 | New children start doubted, and three must decline (8086e8b) | 85 and 83 of 190: fewer viewers missed, but see below |

In all, on round trips that no tuning had used, **114 of 153 hard runs failed at 61066ad, and 44 after**. The named scenarios did not pay for it
(`layermesh sim NAME --viewers 2000`, seed 1; [other changes](price-of-priority.md) came between, and `hostile` owes some of its gain to them).
No viewer was under 99% in any.

| efficiency | `cup-final` | the same at 10,000 | `base-only` | `overload` | `rough` | `hostile` |
| --- | --- | --- | --- | --- | --- | --- |
| 61066ad | 0.936 | 0.934 | 0.769 | 0.783 | 0.906 | 0.839 |
| 8086e8b | 0.936 | 0.936 | 0.771 | 0.780 | 0.906 | 0.854 |

The worst 1% of `rough` fell, from 0.964 to 0.950. Tried and dropped:

- *Copies of a layer in proportion to the origin's children who want it.* It gained little (69 and 65 of 153), and `base-only` fell from 0.772 to 0.758.
- *Behaving as a tight mesh does whenever the base is late*: 91 of 153, against 54. Raising the cover at which a mesh counts as roomy was worse too.
- *A last call*, offering every child the base blocks with few copies. Children who could have had them elsewhere took them, and young blocks waited.
- Excusing the gauge for handshakes, raising a cut estimate faster, a lower first guess or first yield, and dialling as soon as a parent is quiet: no clear gain.

Seeds 2280 and 2775 were faults of the draw. If nobody stays to the end, it now brings in one viewer with the relief (f4b501f). That changes 16 of
the first 7,000 scenarios and removes no fault; all 16 pass.

At that point:

| seeds | 61066ad | 8086e8b | |
| --- | --- | --- | --- |
| 1 to 2,000 | 17 fail (at 26f1253) | **9 fail** | the fixes were made against these and others up to 6,000 |
| 6,001 to 7,000 | 12 fail | **5 fail** | run once, last of all |

None of the 14 has a violation. Ten miss the base with upload to spare, three miss it after healing, and 6899 has low quality after healing.
Five of the nine had passed at 26f1253. As far as we traced them:

- **An origin that can send three copies** (296, 1175, 1353). In 1175 four liars hold its kept places, undoubted because they vouch for each
  other, and whole segments are lost to everyone. Doubting newcomers may have made that seed worse: it favours whoever came first.
  Drawing the probes evenly, and not by merit, nearly mended it and broke two others.
- **An uplink cut to 18 kbit/s during an outage** (441), which now loses three segments and not thirteen.
- **The fastest half vanishes, with a delay of 5.5 s** (869).
- Not traced: 674, 1591 and 1801, where a few viewers miss the base just after an outage, and 122, a slow audience that is let out of the queue.

## From 9 to 3

Nine was flattering. On 4,000 seeds that nothing had been tuned on, 305229b failed 35. We traced the 27 failures among the first 6,000, and many led to the origin.

| cause | seeds | mend |
| --- | --- | --- |
| The origin could not tell which blocks were lost, or which children were late | 674, 1175, 3462, 5551 | [It asks them](needs.md): 79 to 55 of 112 hard runs |
| It sat idle, its places held by children that had vanished | 869 | It takes more while under 70% busy (6c779e7) |
| Back from an outage, a small one spent five seconds greeting 40 referrals and its old children | 296 | It is sent as many as it can greet in an eighth of a second (6bbb7e8) |
| Referrals were spent on viewers that were its children already, so the slowest never had one | 1936 | A Hello says so (fcf667f): 40 to 23 of 177 |
| One who arrived during an outage asked the tracker only every 4 s, and then went back for little | 1591, 1801, 4076 | Every 1.5 s, and for all of it (da45b4d) |
| Handshakes begun before a choke was noticed | 441, 3438 | [Dials wait for answers](choked-uplinks.md#before-it-notices) |
| Parents whose upload had been cut sat on requests, and the viewer kept its aim | 11076, 12034 | They count as gone (70f3a64): 38 to 26 of 114 |
| After an outage, a tight mesh fetched eight seconds of base at once, and finished none in time | 10373 | It leaves the oldest (dad041e) |
| A newcomer with no manifest went untold for ten short segments: **a violation** | 2347 | It is told after 4 s, not 7 (a8a4d90) |

Two of these mends did harm at first. Leaving the oldest segments applied up to a cover of 4, and gave up base that was owed; a [reviewer found that](independent-check.md), since the explorer
excuses such runs. And the quicker Hellos shut out anyone over 1.5 s from the tracker, until an answer to an earlier one counted too (d125724).
Tried without gain, and never committed: rescuing the base from 65% of its life (40 of 112, against 28), asking faster than the downlink's estimate when the base is late, and sparing a viewer the queue just after an outage.

At aeaf719, 3 of the first 2,000 failed, and 2 of 14,201 to 16,200. Seeds 12,201 to 14,200 were clean at 7e84d29, where 305229b failed 10; that was luck.

## From 3 to none, of the first 2,000

This time we followed single viewers, down to each receipt and each frame queued in their uplinks. The counts are of hard runs, on working trees.

| cause | seeds | mend | failed runs, without and with |
| --- | --- | --- | --- |
| After a cut, a slow viewer sent no block for nine seconds | 341, 733, 15905 | [Time the uplink by how its queue drains](measuring-links.md#a-cut-that-silenced-the-uplink) (4641a2b) | 34 and 21 of 188 |
| In a tight mesh, flooders took half of the base | 9424 | [A price on young base](price-of-priority.md#where-there-is-only-the-base) (db21337) | as many runs; 42 viewers and 18 |
| Slow parents were given less time than a block takes, so it was sent twice | 10128 | c710a79 | 43 and 37 of 108, near the noise |
| One who arrived late in an outage passed over segments that it was owed | 10124, 11027 | It counts as watching since it arrived (29f5a71) | 19 and 8 of 48 |
| A poor corner thought the mesh tight, and so never looked further | 122 | cb41364 | 4 and 3 of 10; with the other mends, 2 of 48 |
| A child that the mesh fed well took a fifth of a copy that the others needed of the origin | 1353 | Late children go first, if they are most (88f70d2, e7ceb6a) | 28 and 1 of 30 |
| When the origin crashed, its children all dialled for more parents at once, and choked the slowest | 441 | They wait 6 s (e347271) | 29 and 1 of 72 |

We had called 1353 all but impossible, since it needs 96% of what the origin can send. That was a wrong excuse. Seed 441 we had put down to a choked viewer's own requests, and
we tried four cures for that before looking at its queue: never asking again for what had not left, gathering requests to fewer parents, probing fewer, and dialling less afterwards.
None clearly helped, and none was committed. Leaving the oldest segments after an outage up to a cover of 2.5 did help (8 to 5 of 48), but it gives up base that is owed, and a test said so.
Fewer parents in a slow mesh gained little (43, and 39 and 38 of 108).

## Where it stands

The goal is 2,000 clean seeds. `layermesh explore` runs the first 2,000, and **they are clean. Other seeds are not**: between one and four in 2,000 still miss the base.

| seeds | | |
| --- | --- | --- |
| 1 to 2,000 | **none fails** (151ec4d, 1cfe22e and 76b3a97) | the fixes were made against these |
| 16,201 to 18,200 | 4 fail (7b306cc) | all four fail at aeaf719 too |
| 20,001 to 22,000 | 4 fail (151ec4d) | all four still failed just before 02923b1 |
| 22,001 to 24,000 | **1 fails** (76b3a97) | run once, last of all; too few to show a gain |

Which seeds fail still changes with any edit, so the first row may not survive the next. Seed 122 failed at two trials shortly before 76b3a97, and nothing was done to mend it: its queue
takes about 30 s to empty once relief has come, and 4 of 30 near copies of it fail, both at a3909a5 and then. None of the nine above has a violation.

- **An uplink cut to between 6 and 17 kbit/s** (16823, 20578, 21000, 21107), where asking for the base takes much of it.
- **A cover of 2.0 to 2.2, among liars**, after a long outage or in the opening rush (16520, 17721, 21705). Near copies of 9424, 10373 and 14893 fail most times too.
  A crowd's handshakes alone take over a second of the whole audience's upload, about twice what its links need.
- **Five viewers fed by the origin, one of them a flooder** (17230). The rest fetch four layers and finish one or two.
- **An origin that can send only 3.4 copies of the base, after a long spell at a cover as low as 0.5** (22413). Whole segments are lost to all 190 viewers
  until 35 s after relief has come. It fails at a3909a5 too, and we have not traced it.

`make test` runs seeds 1 to 18, and thirteen that once failed. Holding the base promise from a cover of
1.25, as the README states it, and not from 2, failed 11 of the first 200 seeds and not 4 (at 1f4c172).

## Seeds from 1000001

These also draw the WebRTC wire, NATs, viewers who share nothing, and liars about capacity. **They are not clean**: at 79800cf, 20 of the first 1,000 failed,
three with a violation. The thousand have not been run since, only the single seeds named here. All of it is simulated.

| cause | seeds | mend |
| --- | --- | --- |
| A viewer who shares nothing spent more than it is promised on handshakes | 1000047, 1000100, 1000132 | [An allowance](allowance.md) (0c61e6d) |
| Or on video that it left without playing | 1000501 | It fetches only the base while it is near the limit |
| A queued viewer's reading of the supply froze | 1000831, 1001470 | 79800cf |
| Behind an uplink cut to 7 to 19 kbit/s, skips were up to 10 s late | 1000582, 1001730 | [Skips go on behind a congested link](evidence.md) (a0419ee). At facc666 neither has a violation, under its own seed or 1 to 8; one viewer of 1000582 still misses the base |
| A newcomer in a roomy mesh that got only every other base never started | found by review | It waits for a head start for only one delay |
| The lab's own: a tracker that held a viewer's old socket, and the meter after a throttle | 1000046 | 39a0cc4, ec861e2 |

What remains:

- **The mesh collapses on an origin under 1.5 Mbit/s** (1000621, 1000723, 1000596), whose tracker takes 30 to 49% of its upload. **In 1000621 that gives a violation**
  at facc666: a viewer with no parent is turned away by the tracker for the last 40 s, so it has no word that segments are being made, and reports no skips.
  Those who have a socket use all that the tracker may send; after the first minute it let in 42 and turned away 1,120. The lab's tracker serves them ahead of its lobby,
  where the real one takes turns, so the lab may be the harsher; we have not measured that. The violation comes and goes with any edit, and neither it nor the collapse is mended.
- The audience doubles, and the tide falls too slowly (1000190). The tide aims above what gets through (1000133, 1000344).
- Slow first pictures among liars or symmetric NATs (1000223, 1000360).
- An uplink of 28 kbit/s (1000366), and a download that is underestimated (1000747).
- Not diagnosed: 1000211, 1000425, 1000451, 1000592, 1000669, 1000810, 1000825 and 1000881.
