# A CDN as one more parent

**Decided.** The mesh chooses its aim as if there were no CDN. A viewer buys the layers beyond that aim early, and what is left of the others just before they are due.
It stops asking its parents for a block shortly before it buys it. One package, `core/peer/cdn`, does this for a CDN and for relays.

Asking the mesh for every layer moved a little more video in one trial, but when the CDN failed the audience fell nearly to the base.

## The problem

In `rtc-hybrid` the audience can upload 2.4 Mbps each and wants 3.9. Without a CDN it plays 0.39 of full quality, at an efficiency of 0.60, and a fifth of the blocks go on layers that are never finished.
A CDN should make up the rest without leaving upload idle, and its failure should cost only what it was giving.

Unless a row says otherwise, figures are from one run of `rtc-hybrid` cut to 90 s, with 700 viewers and a 30 Mbps origin. The mesh was being changed meanwhile, so compare only within a table.

## Sharing the work

The first version bought whole layers beyond the aim at 0.3 of the delay, and missing blocks within it at 0.85.

| change, by itself | efficiency | switches a minute | |
| --- | --- | --- | --- |
| none | 0.716 | 0.87 | 5% of the mesh's blocks came from both, and resends took 1.8% of all upload |
| ask no parent for an upper block from 0.77 of the delay | 0.766 | 0.22 | kept |
| divide a layer that would fill the download for over 130 ms | 0.725 | 0.89 | kept: resends fell to 0.8% |
| buy random young blocks while the uplink is idle | 0.727 | 0.79 | kept, in another form |
| ask the mesh for every layer | 0.666 | 1.23 | nearly three times the duplicates |
| the first three together | 0.796 | 0.35 | chosen |
| all four, buying at 0.75 | 0.824 | 0.28 | |

The last two designs were later run with the CDN failing at 70 s, both buying at 0.85. The table gives the kbps that a viewer had from the mesh.

| | before | lowest | 20 s after | viewers under 99% |
| --- | --- | --- | --- | --- |
| the aim ignores the CDN | 2,016 | 1,664 | 1,782 | 0 |
| the mesh is asked for every layer | 1,999 | 541 | 1,302 | 1 |

With everyone aiming for everything, the tide sinks to its floor, and has to climb back after the failure. The loser is commit 0b700dc, "Ask the mesh for every layer that a CDN would finish".

The requests for layers and blocks are superseded by [ranges](cdn-ranges.md).

## Seeding fed on itself

We expected most of the gain to come from viewers buying different young blocks. It is 0.005 to 0.013 here, nearly all from viewers behind symmetric NATs, whose parents have little to give them.

At first a viewer bought as large a part of each segment as the part of its upload that was idle. But a block that is bought is not asked of a parent, which is then idle too. This is `rtc-two-seconds` with a CDN, 300 viewers and a 20 Mbps origin, cut to 70 s:

| bytes bought to pass on | efficiency |
| --- | --- |
| none | 0.72 |
| the idle part of each segment | 0.47 |
| two thirds of the idle upload | 0.52 |
| a third of it | 0.76 |

A quarter was chosen, to stay clear of the cliff.

## Upper layers made the base late

In that same scenario, slow downloads skipped with a CDN where they did not without one. Their blocks were late because the download was full, and buying those again filled it further.

| | viewers under 99%, on three seeds |
| --- | --- |
| no CDN | 0, 0, 0 |
| at first | 12 on one seed |
| keep within the download that the parents' delays show | 3, 3, 1 |
| buy no upper layer while that has a queue | 1, 4, 4 |
| both | 0, 0, 1 |

The parents' estimate is far too low on some wide links. Always keeping to it later held quality in `rtc-hybrid` to 0.95, even when a burst from the CDN was allowed to refute it.
Never keeping to it gave 0.9997, but efficiency fell to 0.52 in an audience with many downloads of about 0.9 Mbps, from 0.78 with a CDN that gave only the base. So a viewer keeps to it for 30 s after it has seen a queue, unless its sources have shown three times as much. Ten seconds was no better.

Two wrong turns in measuring the download: giving short samples as much weight as long ones made slow links flap, and so did subtracting a round trip that included the viewer's own queue.

## The first picture

The median was 0.66 s in the first run, where the round trips add up to 0.4. A tracker's first answer includes the socket's handshake, so the upper bound on the time is loose by 250 to 550 ms.
The viewer passed over a segment that was still half a second from due, and then had to wait until the next was under a segment early. It now keeps that segment until the next could be played, and the median is 0.42 s.

## Pauses without a tracker

A viewer with no parent asked a tracker for each notice of a pause. It now reads the news from its source. The address of that changes every 250 ms, because caches count expiry in whole seconds and a notice lasts three.
The origin pays four small answers a second for it, whatever the audience.

## Holding back

Only failures used to make a viewer wait: for the object, or for the whole lane. A genuine manifest that the window would not keep was a success, so a viewer that slept across the end of a match
asked for it once a round trip, 116,000 times in 35 s. After a jump in the numbers it did the same until the window caught up.

Now every request ends in a verdict, and one brake for each source holds the object, the lane and the budget. In the scripted test, requests in 20 s of waiting fell from 572 to 84 by the brake alone,
and to under 40 once the viewer stopped asking for numbers that it had passed. On real processes it draws 11 kbit/s.

A flat limit would have to allow 64 blocks a segment, which is a flood in itself. So a request that brings a new piece is repaid, and the budget bounds only the rest. Upper layers cannot spend the base's part.
At 1,000 viewers, on seeds 1 to 5, `rtc-safety-net` and `rtc-hybrid` scored exactly as before, so the budget never binds in them.

## Limits

- Both the mesh and a source may fetch a late base, since the source may have died without a word. In `rtc-tighter` with a CDN, 3% of blocks came twice, and 9% of the video came from the CDN where the mesh alone had queued 1.3% of viewing time.
- A newcomer starts on two or three seconds of base. If the CDN or the origin fails just then, it can skip where it would otherwise have started later.
- The simulated CDN has no slow start and no loss.
