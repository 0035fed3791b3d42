# The fault explorer

**Decided.** `layermesh explore` draws a whole scenario from each seed: ladder, delay, network, liars and faults. Audiences are small, 2 to about 100,
because rare orderings come from many runs, and 2,000 seeds take about 30 CPU-minutes. Each draw leaves a good mesh able to keep every promise: the
origin can send three copies, and each download twice the base. The 99% is enforced from a cover of 2. Those limits were fixed before the first run,
and have not moved.

**Problem.** The named scenarios share one ladder, segment length and delay, and their faults are gentle. A policy tuned on them can break a promise
anywhere else.

**It is not clean.** Release 0.1 went from 53 failures in 200 seeds to none in the 2,000 that it was tuned on, and one to four in 2,000 fresh ones.
Seeds past a million add WebRTC, NATs and more liars, and [fail more often](runs/release-0.2.md#simulated-on-both-wires). [The
results](runs/fault-explorer.md) have every count and every seed left. `make test` runs seeds 1 to 18, and those that once failed.
The worst that remains is a collapse under an origin of less than 1.5 Mbit/s, whose own tracker takes 30 to 49% of its upload.

## It catches a broken promise

Each promise was broken by one edit to d5c48f7, and seeds 1 to 40 were run. With no edit 3 failed, two on the base and one on quality.
`TestBrokenPeersAreCaught` keeps three such checks.

| edit | seeds that failed, and how |
| --- | --- |
| blocks are not checked | 4: wrong bytes |
| segments are played 150 ms late | 12: played at the wrong time |
| skips are not reported | 26: out of order |
| every 25th segment is dropped | 30: base missed with upload to spare |
| the origin skips a number after a restart | 10: gap or reuse in numbering |
| a viewer is never told `queued` | 6: silently starved |

## What it found

Any change moves a marginal seed across the line, so mends were judged on *hard runs*: scenarios that had ever failed (70 to 80 at first), each run
three to five times with its longest round trip a millisecond longer. The last column is the hard runs that failed without and with the mend, on
working trees. A difference under about 6 is noise. Rows are in the order found, within each part.

| the origin | seeds | mend | failed |
| --- | --- | --- | --- |
| It believed greedy viewers' speed and priorities, and the mesh went dark at a cover of 4 | 61 | [Claims count for little](origin-children.md) | |
| A small one spent 43% of its upload on handshakes | 296 | It is sent fewer viewers | |
| After an outage it sent every layer before making sure of the base | 443, 1815 | [The base first](origin-seeding.md#when-the-origin-is-behind), at viewers too | 69, 64 of 216 |
| Viewers spared it while it was idle and most of their supply | 11, 1450 | Only while its share is small | 20, 4 of 216 |
| Shunned liars were always first back | 1749 | A child that made way waits a minute | |
| On its return it sent every child every manifest | 296 | It rations them (8b75be8) | |
| Over half its upload went on upper layers while the base was late | 4683, 5551 | Two copies of the base for each other, and more while it is late (85b5b98) | 102, 85 of 190 |
| Liars who share among themselves declined its offers | 2835, 4248 | New children start doubted, and three must decline (8086e8b) | 85, 83 of 190 |
| It could not tell which blocks were lost | 674, 1175, 3462, 5551 | [It asks](origin-seeding.md) | 79, 55 of 112 |
| It sat idle, its places held by the vanished | 869 | It takes more while under 70% busy (6c779e7) | |
| On its return it spent five seconds greeting 40 referrals | 296 | As many as it can greet in an eighth of a second (6bbb7e8) | |
| Referrals went to its own children | 1936 | A Hello says so (fcf667f) | 40, 23 of 177 |
| A well-fed child took a fifth of a copy that others needed | 1353 | Late children go first, if they are most (88f70d2, e7ceb6a) | 28, 1 of 30 |

| admission and quality | seeds | mend | failed |
| --- | --- | --- | --- |
| The skips after an outage looked like a collapse, so everyone queued and made one | 172 | Mended | |
| A queued viewer kept a stale reading of the supply | 93; 1000831, 1001470 | Mended; again in 79800cf | |
| A viewer that was cut off let its reading decay, and queued itself | 62 | Mended | |
| Nothing showed that the tide was too high | 1130, 1703 | The yield falls while a viewer misses its aim | 11, 0 of 336 |
| Everyone repeated a boaster's first opinion of the supply | 5393 | Believe at most twice the parents' shares (bf9a501) | 76, 65 of 153 |
| Guessed uploads raised the tide | 809 | A guess is 1.5 base layers at most (cdf0348) | 75, 65 of 153 |
| At a cover of 2, a crowd went back for a whole delay of base | 4298 | That takes a cover of 4 (d98aaf8) | 77, 65 of 153 |
| When the fast vanished, the rest kept their aim and the origin idled | 869, 5192 | Retreat when a third of the parents are quiet; offer more while idle (f955672, 99c0d64) | as many |
| Throttled parents sat on requests, and the viewer kept its aim | 11076, 12034 | They count as gone (70f3a64) | 38, 26 of 114 |
| After an outage a tight mesh fetched eight seconds of base, and finished none | 10373 | It leaves the oldest (dad041e) | |
| Flooders took half of the base | 9424 | [A price on young base](request-floods.md#where-there-is-only-the-base) (db21337) | as many; 42 viewers, 18 |

| links and neighbours | seeds | mend | failed |
| --- | --- | --- | --- |
| After a pause a viewer believed in a download of 2 kbit/s, for 80 s | 4 | Mended | |
| Slow parents were shunned as liars | 113 | Only one that claims to be fast is. Merely doubting them all took `hostile` from 0.789 to 0.723, at 800 viewers | |
| Up to 32% of a slow mesh's upload went on handshakes | 26 | Dials have a budget | |
| An upload estimate stayed at its floor, since nobody asks a slow parent | 636 | No receipts is evidence too. The origin ignores them, as full downlinks misled it (580) | |
| A choked uplink | 292, 1690; 1860, 4653; 441, 3438 | [Noticing it](congested-uplinks.md); keeping its parents, and cutting a stuck estimate (148fa58, 9503104); dials wait for answers | the second: 55, 40 of 95 |
| Slow viewers fed each other, beside fast ones who did too | 122, 1627 | One with under half the usual supply looks further | 14, 3 of 192 |
| Shunned viewers redialled, and took a third of a slow uplink | 1601, 5469 | They go unanswered (6bd870f) | 57, 45 of 102 |
| After a cut, no block left for nine seconds | 341, 733, 15905 | [Time how the queue drains](bandwidth-estimation.md#a-cut-that-silenced-the-uplink) (4641a2b) | 34, 21 of 188 |
| Slow parents had less time than a block takes | 10128 | c710a79 | 43, 37 of 108 |
| A poor corner thought the mesh tight, and never looked further | 122 | cb41364 | 4, 3 of 10; then 2 of 48 |
| When the origin crashed, its children all dialled at once | 441 | They wait 6 s (e347271) | 29, 1 of 72 |
| A viewer who shares nothing sent more than promised | 1000047, 1000100, 1000132, 1000501 | [An allowance](non-sharing-viewers.md) (0c61e6d) | |

| joining, and what the viewer is told | seeds | mend | failed |
| --- | --- | --- | --- |
| Ten segments dark and untold: still `joining`, one lucky picture, or short segments | 498, 1627, 2347 | The last is told after 4 s, not 7 (a8a4d90) | |
| `off_air` in mid-broadcast: two newcomers at 60 kbit/s; a queued viewer, for 2.5 s, with three skips up to 3.6 s late | 4389, 5922 | Neighbours' silence is poor evidence: [ask a tracker](pause-detection.md) | |
| One who came in an outage asked every 4 s, and went back for little | 1591, 1801, 4076 | Every 1.5 s, and for all (da45b4d) | |
| One who came late in an outage passed over owed segments | 10124, 11027 | It counts as watching since it came (29f5a71) | 19, 8 of 48 |
| Behind an uplink of 7 to 19 kbit/s, skips were up to 10 s late | 1000582, 1001730 | [Skips go on behind a congested link](pause-detection.md) (a0419ee) | |
| A newcomer that got every other base never started | by review | It waits for a head start for only one delay | |

The lab had its own faults: [a burst after a throttle](simulator.md#where-the-link-had-to-choose), rounding in the audit of departures, draws in which
everyone left (2280 and 2775; f4b501f), and a stale socket and the meter (1000046; 39a0cc4, ec861e2).

## Tried and dropped

| idea | hard runs failed, with it and without |
| --- | --- |
| Sweep the base twice as hard at the origin | 16 of 700 seeds, either way |
| Queued viewers pass manifests to each other | 16 of 500 seeds, 17 |
| Count the origin's places by trust | 64 of 216, 65 |
| Pass over its silent children | 62 of 237, 65 |
| Cap the supply that a viewer believes | 65 of 237, 59 |
| Go back for fewer segments on joining | 57 and 58 of 336, 58 |
| Copies of a layer by how many children want it | 69 and 65 of 153, but `base-only` fell from 0.772 to 0.758 |
| Behave as a tight mesh whenever the base is late | 91 of 153, 54. A higher cover for roomy was worse too |
| Rescue the base from 65% of its life | 40 of 112, 28 |
| Fewer parents in a slow mesh | 39 and 38 of 108, 43 |
| Leave the oldest segments after an outage, up to a cover of 2.5 | 5 of 48, 8; but it gives up base that is owed |
| A last call, offering every child the base blocks with few copies | Children with other sources took them, and young blocks waited |
| Draw the origin's offers evenly, not by merit | It nearly mended 1175, and broke two others |
| Excuse the estimate for handshakes; raise it faster after a cut; a lower first guess or yield; dial as soon as a parent is quiet; ask above the downlink's estimate for a late base; no queueing just after an outage | No clear gain |

## Wrong guesses

- *That most failures were upper layers given up too late.* Tracing where the upload went mostly found other things.
- *That nine failures in 2,000 was the rate.* On 4,000 fresh seeds, 305229b failed 35.
- *That seed 1353 was all but impossible*, since it needs 96% of the origin's upload.
- *That seed 441 was a choked viewer's own requests.* Four cures did nothing before we looked in its queue: never asking again for what had not left,
  fewer parents asked, fewer probed, and less dialling afterwards.
- *Two mends did harm at first.* Leaving the oldest segments up to a cover of 4 gave up owed base, which only [a
  reviewing model](independent-check.md#findings) could see (W). Quicker Hellos shut out anyone over 1.5 s from the tracker, until d125724. And doubting the
  origin's new children may have made 1175 worse, where four liars vouched for each other.
