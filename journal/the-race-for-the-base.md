# The race for the base

**Decided.** At a delay of 4 s or less and a net cover under about 2, the base travels on [granted lanes](../docs/developers/architecture.md#lanes), in place of standing requests. Everywhere else pull stays,
and so do admission and the standing requests for manifests and upper layers. [Their repairs have since been mended](mending-the-base.md). Two wider designs were built, and lost:

| design | commit | verdict |
| --- | --- | --- |
| Lanes at every delay, and a place is a set of grants | b9f0b659 | Worse than pull at 8 s whenever a tight mesh is growing. |
| Lanes for the first hops of every layer, with no standing requests for blocks | e7f8285b | 0.02 to 0.12 less efficiency at 2 s. |
| Lanes for the base, where time and upload are short | kept | Keeps the base where pull lost half of it. It adds about 1,900 lines and 53 kB to the page, and removes almost nothing. |

**Problem.** `rtc-tight-two-seconds` has half as much upload again as the base needs, and delivered about half of the base. Every uplink is over 80% busy, so each hop of a block waits for an advert,
a request and a queue. A clean-sheet mesh of granted lanes had delivered all of it, but did worse with upper layers, exoduses and liars. The aim was one design with the best of both, which would also end the failures in crowds, rushes and outages.

All figures are simulated unless they say otherwise. Scenarios without a name are cut down to 200 to 500 viewers, and are tight in the way that `rtc-tight-two-seconds` is, with a 4 Mbps origin and 7% churn.

## What was kept

Lanes use the links that the mesh already has, so there is no new way to find a parent. A grant is room for one stripe, and the child says which. It can therefore swap stripes between two full parents, and nobody is ever displaced.

Pull against lanes, on seeds that were not tuned on. The figure is the base on time, for each seed.

| | pull | lanes |
| --- | --- | --- |
| `rtc-tight-two-seconds`, seeds 31 to 33 | 27, 39, 30% | 99.7, 99.8, 99.1% |
| the same: under 99%, of 1,150 | all | 60, 27, 321 |
| the same: put out | all | 344, 176, 673 |
| 2 s, 5% blackholes | 7, 14% | 98.8, 99.3% |
| 3 s, 5% blackholes | 81, 87% | 99.1, 99.9% |
| 2.3 s, 1% loss and a tenth of pairs unreachable | 72, 45% | 99.95, 99.2% |
| 2 s, sizes that vary by 30% | 64, 50% | 99.7, 95.0% |
| 3 s, a restart of 1 s | 87, 82% | 93.8, 92.3% |
| 2 s, with 1.4 times the upload | 65, 52% | 99.98, 99.99% |
| 3 s, no fault | 99.99, 99.8% | 99.99, 100% |
| Real processes: 50 viewers at 2 s and a cover of 1.5; segments missed of 4,850 | 37 (one run) | 0, 0 |

| efficiency of the cup final's audience | pull | lanes |
| --- | --- | --- |
| Segments of 400 ms, a delay of 2.2 s; mean of six seeds | 0.813 | 0.818 |
| 2.3 s, 5% blackholes | 0.805, 0.793 | 0.789, 0.797 |

`scripts/compare --from-seed 1000` found `short-delay` better, with 0.8% of the base missed where it was 4.2%. The other causes at 4 s or less were no worse, and 19 of the explorer's 100 draws failed on both sides.
At longer delays nothing changes: `calm/cup-final` and `crowd/cover-1.1` gave the same figures to the last digit.

**Still missed.**

- `rtc-tight-two-seconds` does not meet its target of nobody under 99% and nobody put out.
- While such a mesh grows by a few percent a second, most viewers still skip, as they did. The trees settle about ten seconds after the last arrival.
- The first picture in that opening rush is later: 8.4 s from 6.5 in `short-delay/two-seconds-tight`, and 9.6 from 6.2 at 3 s. Pull gave a picture sooner and then lost it. The baseline was saved over this loss.
- A broadcast begins by taking itself for tight, so a roomy one uses lanes for its first seconds. With twice the upload of the tight mesh, one run in two had 315 watchers short then, where pull had none.
- Reach is the child's own word. A liar gets its own few lanes served first, and in an origin's first delay can make itself a root. No simulated liar yet lies about reach.

## What each part gained

One to three runs each, on the seeds that were tuned on, in the order built. The figure is the base on time at 2 s.

| change | before | after |
| --- | --- | --- |
| Lanes, with measured ages, and the origin drawing lasting lots | 61% (pull) | 16% |
| The origin grants lanes too, and keeps its roots (rates known, no repairs) | 41% | 99.1% |
| Order by the whole reach, repairs only out of ungranted upload, and leaves repair last (rates known) | 99.4% | 100% |
| A lane is told to leave a block out when it is asked for elsewhere, and not when it has come (rates measured) | 64% | 87% |
| A stricter rule against loops, and fresh receipts. With one stale receipt in 2 s, uplinks were overrated and lost a packet a second | 87% | 99.9% |
| A late block is asked of an idle parent before it is overdue | 97 to 99% | 98 to 99.9% |
| Having every lane, or room for it, is a place | 93 to 95% | 97 to 99% |
| Unused upload claims an early stripe (at 8 s, in a ramp) | 96.8 and 99.2% | 99.0 and 99.9% |
| Roots found again by their reach, and orphans kept from their own subtrees (a restart of 1 s, at 3 s) | 71% | 95 and 97% |
| Granting 94% of the upload, and shedding after one segment (1% loss) | 81 and 93% | 98 and 96% |

The lead for those who feed others is the one number with a cliff: at 2 segments the base fell to 59% at 3 s, and anything from 4 to 40 gave over 99.7%.

## Places as grants

Admission went by grants alone. A newcomer's lanes could be taken by a watcher and were served last. It had a place once it had held them all for 0.3 of the delay, and it kept one or two stripes while queued. One seed each, at 8 s:

| | pull | places as grants |
| --- | --- | --- |
| A crowd of twice the audience: watchers short; efficiency | 28; 0.515 | 97; 0.528 |
| 300 in a second: base on time; put out | 87%; 266 | 86%; 38 |
| Cover 1.3: under 99%; time queued; efficiency | 0; 0%; 0.762 | 4; 9.7%; 0.688 |
| 5% blackholes: under 99% | 0 | 82 |
| The fastest tenth leave: under 99% (an earlier build) | 0 | 13 |
| An outage of 10 s: base on time (an earlier build) | 87% | 79% |
| Narrow downloads: under 99%; efficiency | 1; 0.649 | 3; 0.639 |
| Calm: 99% of the base has come by | 3.1 s | about 1.7 s |

In a ramp, pull put 66% of the upload into blocks and lanes 61.5%, of which a further 3% were copies. A newcomer starts at the bottom of every tree, where its upload is of little use for some seconds, whereas under pull it is useful with its first rare block.
At 8 s the mesh has time to spare and no upload, which is the opposite of what lanes trade. Each stricter test for a place moved misses from watchers to the queue, and removed none.
The rush's 38 put out probably came from holding back the first picture, since its base was no better. These were not confirmed on fresh seeds.

## Lanes for every layer

1,000 viewers of `rtc-two-seconds`, with a 15 Mbps origin. Standing requests gave 0.78 to 0.79, and plain requests alone 0.75. About thirty variants of lanes gave 0.67 to 0.77: with reckoned or measured ages, the origin's lanes or lots,
and several limits on age, load, share and priority. The more lanes there were, the worse it was. The lower layers took the early uplinks first, and the contested top layer then came later than under pull. That is a reading of the ages, and was not proved.

The base alone on lanes also cost such a mesh 0.02, and a mesh with 2.7 times the tight one's upload fell from 0.51 to 0.32. Hence the limit on the cover.

## What else failed

- Choosing by measured ages alone. The parent in use always looked worse than the rest, and each viewer moved a lane every 1.4 s.
- Ages rounded down. A loop then never grew older, and in time held two thirds of a roomy mesh's lanes.
- Lanes for a download that is known to be narrow, each at its part of the pace: 39 under 99%, against 9 with plain requests.
- Taking a tight mesh's own queues for a narrow download, and so dropping lanes: 25 to 80 under 99%, against 1 to 3.
- Fewer adverts for a child that has all its lanes, an overdraft for an orphan, and a bonus for trying a new parent. None gained anything.

Earlier forms of the lanes that were kept are in the history: 47f8aa7d, 8b1a2be2 and 9aff497b.
