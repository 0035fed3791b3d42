# The base: where the targets stand

Simulated, unless it says otherwise, on seeds that were not tuned on. **Bold figures miss their targets.** [The mends](../mending-the-base.md) are described apart.

## The verdicts

Before is e4195efc, and after is 17c6e726, which has [the last mends](../the-last-viewers.md). One later change to the mesh, for strict NATs, is not in these runs.

**The six hard scenarios**, at their own sizes, on seeds 9001 to 9003. The last column has more seeds, from 3001, of a build that differed from the one that was kept by trusting a rush further.

| scenario | figure | before | after | verdict | on more seeds, before and after |
| --- | --- | --- | --- | --- | --- |
| `rtc-narrow` | under 99%, or put out | 0, 0, 0 | 0, 0, 0 | Met, at 0.647 to 0.657. | 9 of 9 held on both |
| `rtc-uplink-falls` | put out | 0, **1**, 0 | 0, **1**, 0 | Missed by one viewer. In a traced run it had sixteen parents to acknowledge, and may not shed them. | 16 of 27 held, and 19 |
| `rtc-crowd` | watchers short | **2, 1**, 0 | **3**, 0, 0 | Missed by three viewers on one seed. In earlier traces, most were first viewers in a poor corner of the opening ramp. | |
| `rtc-rush` | longest wait, s | **17**, 12, **23** | **25**, 13, **22** | Missed by 7 to 10 s on two seeds. A few read a cover near 1.05, are queued, and then need a whole delay again. | |
| `rtc-tight-outage` | under 99% | 0, 0, **9** | 0, 0, 0 | | 3.9 a run, and 1.9 |
| | put out | **3**, 0, **29** | 0, **35, 16** | Missed. Each of those lost one segment. In traced runs it was the oldest of the backlog that is owed, which has 5 s left. | 5 of 36 held, and 12 |
| `rtc-tight-two-seconds` | under 99% | **2, 3, 12** | **10, 7, 3** | Missed. | 1.2 a run, and 0.8 |
| | put out | **10, 24, 87** | **21, 8, 3** | Some 470 skip in the opening ramp, where 540 did, and for them one more skip counts as being put out. | 16 a run, and 13 |

**The seven** were run with 2,000 viewers, once each, and **not at 10,000**, for lack of time. Nobody was under 99% or put out, and there was no violation.

| scenario | efficiency, before and after | worst 10 s | verdict at 2,000 |
| --- | --- | --- | --- |
| `rtc-cup-final` | 0.846, 0.846 | 0.828 | Met. |
| `rtc-three-seconds` | 0.827, 0.827 | 0.801 | Met. |
| `rtc-exodus` | 0.846, 0.846 | 0.788 | Met. |
| `rtc-overload` | 0.749, 0.748 | | Met. |
| `hostile` | 0.856, 0.856 | | Met. |
| `rtc-tighter` | **0.728, 0.731** | | Misses 0.75 by 0.019. At 10,000 it had 0.763, below. |
| `rtc-two-seconds` | **0.807, 0.807** | | Misses 0.82 by 0.013, for the reason below. |

**The explorer misses its 3%.** Of 600 seeds from 64000001, 65 failed before and **61** after, which is 10.2% and no gain beyond chance. Its check was not changed.
Of those, 37 were near an outage of the origin, 8 had a cover under 1.4, 7 a narrow download, and 4 an uplink of under 50 kbit/s.
Some 30 failures near an outage were read in another set. About a third had a segment with under 0.7 s left at the restart, which the flow cannot prove impossible.
Most of the rest had 1.2 to 2.5 s left, for two or three segments at once, at a cover near 2 or behind a narrow download. Seed 61000284 is a thin audience that never recovers, and 61000305 is a group's viewers that never do.

**Real processes**, at c1b2262c, once each, on two cores.

| case | result | verdict |
| --- | --- | --- |
| 50 viewers at 2 s and a cover of 1.5 | 0 of 4,850 missed | Met. |
| Four uplinks fall to 100 kbit/s | 0 of 816 | Met. |
| Three outages of 5 s at a cover of 1.55 | 1 of 2,960, where 25 were | Met. |
| A crowd, three kinds of narrow link, the page beside those, and a restart at a cover of 3.75 | none | Met. |
| The four fast viewers of 54 vanish, and leave a cover of 1.15 | **8 of 50** were queued, for 5.4% of the segments | Missed: a twentieth may wait. |
| 60 viewers arrive in 3 s at a cover of 1.25 | 52 missed two segments or more, but the cores were 87% busy, and the case refused to judge | Not shown. |

**Not met, and not run again here:** `rtc-extra-time`, and [fewer judges of congestion](../the-last-viewers.md#the-judges-of-congestion).

**The baseline** of `scripts/compare` was saved at 48c69349. Over all of its runs the missed base fell from 1.07% to 0.59%, and efficiency rose from 0.778 to 0.783. It was saved over these losses:

| loss | cause |
| --- | --- |
| A first picture in `narrow-download/ample-origin`: 4.72 s to 4.89 | A narrow newcomer now starts with a segment in hand. |
| In `short-delay`: 4.41 s to 4.82 | Most of it is older than e4195efc, and is probably [asking on standby](../mending-the-base.md#while-the-mesh-grows). The lost base there fell from 2.07% to 0.77%. |
| In `cut-off`, by 0.10 s, and in `calm`, by 0.04 | The first is older than e4195efc too. Neither was traced to its commit. |
| `origin-line/two-viewers`: 0.930 to 0.822 of efficiency | It is older than e4195efc, which had 0.854 on 192 other seeds, against 0.858. It came with 9987f78a, where simulated visits first went by data channel: see [the review](test-reviews.md). |

The rest of this page is from before those mends.

## At 10,000 viewers

`layermesh sim NAME --viewers 10000 --seed 601`, at 91b6b2a1, which is before those mends. There was no violation, and nobody was under 99% of the base.

| scenario | efficiency | worst 10 s | put out | verdict |
| --- | --- | --- | --- | --- |
| `rtc-cup-final` | 0.843 | 0.832 | 0 | holds |
| `rtc-three-seconds` | 0.826 | 0.803 | 0 | holds |
| `rtc-overload` | 0.726 | | 0 | holds |
| `hostile` | 0.846 | | 0 | holds |
| `rtc-exodus` | 0.843 | **0.7786** | 0 | misses 0.78 by less than seeds differ |
| `rtc-tighter` | 0.763 | | **1** | misses by one viewer. 34 watchers were short over the whole run |
| `rtc-two-seconds` | **0.787** | | 0 | misses 0.82 |

At a delay of 2 s, 0.787 is what standing requests gave with 1,000 viewers too, so it is no matter of size. Plain requests give 0.75, and [no form of lanes](../the-race-for-the-base.md#lanes-for-every-layer) gave over 0.77.

## At their own sizes

Before is 91b6b2a1 on seeds 601 to 603. After is f2a1ae56 on seeds from 701, and also has that day's changes to the door and to rushes.

| scenario | figure | before | after | why it still misses |
| --- | --- | --- | --- | --- |
| `rtc-tight-two-seconds` | under 99% | **102, 10, 519** | **1**, 0, 0, 0 | |
| | put out | **438, 68, 801** | **10, 7, 20, 19** | 13 to 34 of 200,000 scored bases are missed. In a tight mesh, one more skip puts out a viewer that skipped in the opening rush, and some 450 do |
| `rtc-uplink-falls` | put out | **3, 1, 3** | 0, **2**, 0, 0 | Four skips in one run, not traced |
| `rtc-crowd` | watchers short | **11**, 0, 0 | **1, 1**, 0 | Not traced |
| `rtc-narrow` | put out | 0, 0, 0 | **1**, 0, 0 | Three skips in one run, not traced. Efficiency is 0.645 to 0.650 |
| `rtc-rush` | longest wait, s | **19, 42, 32** | **20**, 12, **24**, 12 | No watcher is short. The longest waits were not traced |
| `rtc-tight-outage` | under 99% | 0, 0, **9** | 0, **16, 3**, 0 | The backlog makes the mesh late. The earliest viewers' own links then read a cover of 1.0, where the mesh has 1.27, so they are queued, and take 10 s or more to return |
| | put out | **8**, 0, **33** | **13, 37, 13, 2** | The same, and the last segment of the backlog |

So none of the six holds on every fresh seed. `rtc-tight-outage` is no better than it was. Not letting a watcher's cover fall for 12 s after a backlog saved a quarter of its misses on twelve seeds, but no run, and was not kept.

`rtc-extra-time` misses at its full size, and at a tenth. With one standalone tracker and seed 701, that had an efficiency of **0.802**, **6.4** switches a minute, **2** under 99%, **20** watchers short and one put out.
In a traced run, every skip of the commonest kinds was a newcomer's: it had played one to three segments, and had been there for under 5 s.
Either it had begun with one or two parents, or its second segment's manifest had come only a second before that was due.

## The explorer

`layermesh explore --from 52000001 --seeds 1000`, at f2a1ae56: **129 fail**, against a target of 30. At 91b6b2a1, 43 of another 400 did, which is the same within chance. Eight of the 129 were replayed there, and all failed.

| most misses fell near | seeds |
| --- | --- |
| an outage of the origin | 68 |
| a cover under 1.4 | 19 |
| the loss of a member | 8 |
| a download under twice the base | 7 |
| an uplink of under 50 kbit/s | 7 |
| nothing, but quality stayed low after healing | 7 |
| a delay under 4 s, in calm | 6 |
| anything else | 7 |

The 43 were read one by one.

- Eleven had an outage at a delay of 3 s or less. The score then owes every segment, and the first after the restart has about a second left, or less. A flow could deliver it, but playout wants it 0.1 s early, and reconnecting takes much of the rest.
  The check was wrong in two of those: it left one impossible segment of each outage to the viewer's 1%, and let viewers pass on what had never left the origin. It now proves both.
- Sixteen had a cover under 2.6, mostly with a base of under 250 kbit/s. In the one that was measured, headers and acknowledgements were over a third of what was sent, and the flow allows for 8%.
- Six had an uplink that fell under 50 kbit/s, mostly at a delay of 4 s or less.

After an outage, handshakes took a fifth of one thin audience's upload, just as the backlog needed it. Holding them back mended one trial of seven, and nothing in `restart/tight`, so it was not kept.

`explore --seed 77010392` had a segment due 2 ms late. Its new leader was not yet sure of the time, and so could not allow for a follower's forwarding. That is within what the ingest promises, so the score now allows it, just after a leader's loss.

In `rush/liars`, nearly every miss is a first picture that came after 10 to 13 s, at a delay of 10.5 s. One segment in eight runs was lost after a picture. Which change made them later was not found.

## The judges of congestion

Five rules were turned off at random, in 634 runs of fallen, slow and narrow links. The figure is the worst change in the mean of ln(1 + misses), to within 0.12.

| without | change | where |
| --- | --- | --- |
| the pacer's cut for stuck slices | +0.65 | `slow-uplink/one-slice` |
| its window on a thin link | +0.39 | the same |
| sparing a parent whose blocks are stuck | +0.37 | the same |
| the download's search for a short buffer | +0.36 | `fallen-uplink/trickle` |
| an advert that overtakes a manifest | +0.12 | nowhere beyond chance, but no liars were tried, and it also exposes those |

## Real processes

Native viewers behind shaped links on one machine, at f2a1ae56; one run each, unless two are given.

| case | base segments missed |
| --- | --- |
| 50 viewers at 2 s and a cover of 1.5 | 0 of 4,850 |
| Four uplinks fall from 20 Mbit/s to 100 kbit/s | 0 of 816 |
| 24 viewers at 2.2 s, of whom six freeze and two vanish | 0 of 1,776, twice. But 91b6b2a1 missed none either, so only the simulator reproduced the bug |
| A crowd, three kinds of narrow link, the page beside those, and a restart at a cover of 3.75 | none |
| Three outages of 5 s at a cover of 1.55 | **25** of 2,960, where 15 were before. A tight mesh gives up a backlog's oldest segments on purpose, and this counts all that had 2 s left |
| 60 viewers arrive in 3 s at a cover of 1.25, where the wire needs nobody to wait | **9%** were waited out, against a twentieth. Simulated, resends take up to 17% of the uplinks at first, and the last of the queue is let in only after 45 s |
| The four fast viewers of 54 vanish, and leave a cover of 1.15, where the wire needs next to nobody to wait | **21%** were waited out, against a twentieth. It was 47% before the limit on who goes, on overloaded cores. The mesh's own messages and links take the net cover down to 0.8 |
