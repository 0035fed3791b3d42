# Places, and standby

**Decided.** A parent serves the base to viewers who have a place before any who ask on standby. A newcomer is on standby until the cover has had time to include it, and then takes a place if the
cover is at least 1.035. This replaces [admission by the cover alone](admission-control.md) and [deference](flash-crowds.md). All figures are simulated, one run each.

[Lateness and places](lateness-and-places.md) has since replaced the rule for giving up a place.

**Problem.** The cover was the only thing that protected those who were watching, and it is seconds old. So its thresholds needed a margin of a tenth, and three more rules against crowds.
`rtc-tighter` has a cover of about 1.05 in video, and so queued 7% of its audience with 9% of its upload idle.

## Options

The runs have 1,000 viewers and a 7 Mbps origin (`rtc-overload`: 700 and 700 more, and 6 Mbps), and are cut to about 150 s. Other work on the core landed between the rows.

| design | `rtc-tighter`: efficiency, queued, evicted | `rtc-overload`: the same |
| --- | --- | --- |
| The cover alone, as it was | 0.710, 7.0%, 2 | 0.674, 13.8%, 0 |
| Delivery alone: whoever gets the base in hand on standby has a place | 0.739, 3.2%, 83 | 0.675, 13.7%, 356 |
| Delivery, and a cover of 1.05 too | 0.742, 2.9%, 5 | 0.681, 12.8%, 13 |
| **Standby for 3 s, and then the cover decides** | 0.764, 0.02%, 1 | 0.715, 8.5%, 0 |

**Delivery alone admits too many.** A mesh always has about 5% of its upload idle in short gaps, and requests on standby fill those. At a cover of 0.97 newcomers were still getting in, and a shortfall of 3% takes
ten seconds to drain 0.3 s of buffer. That version was a prototype, and was not committed. **Requiring both** admits too few: at 95% use, a slow viewer starves on standby although there is room for it.

**Grants counted in units, by message, were not built.** At these covers each parent has about a twentieth of a base unpromised, so a newcomer would need twenty parents, unless its own upload
counted, which is unknown until it has served. A parent's share already is a grant that it divides again for each new child, and the cover is the neighbourhood's mean of their sums.

## What each part gained

| change | result |
| --- | --- |
| Seeds while on standby, and not only while queued | Without them 5.6% were queued in `rtc-tighter`, against 2 to 3%. A newcomer that fetches only old blocks has nothing that others want. |
| A viewer that is behind reports less upload; and age counts for less in a tight mesh | Without either, a mesh that fell behind during the ramp stayed at 0.9 of the delay with a tenth of its upload idle, and 957 of 1,000 were under 99%. Either alone gave none. |
| Seven parents in a tight mesh, not 8.4 | Bytes sent for each byte of video fell from 1.32 to 1.29. Part of each such fall is the smaller queue. |
| No change of parents while queued, and shares may differ by 1.3 | 1.32 to 1.30 |
| The base is refused no sooner than other layers | Refusals fell from 3.1 to 1.9 a viewer-second. |
| A poor newcomer allows for a falling cover, old viewers wait out 12 s of a shortfall, and the origin honours standby | In `poor-crowd`, watchers were put out on 18 seeds of 24 before these three, and on none of 6 after. |

## What failed

- Base blocks of 6 or 8 packets, to spare requests: 0.701 and 0.665 against 0.710, since the base then ran late.
- Preferring parents that are also children: no clear gain.
- Giving up a place at any cover under 1.0, by what is in hand. The ramp's swing then put out about 150 of 3,000. The threshold now grows with the shortfall.
- Standby for a viewer that skips in a roomy mesh. Those behind strict NATs then recovered more slowly.
- Doing without the rule for an outage. Those who were there first skipped up to seven more segments in `queue-outage`.
- Queueing those who give up a place before they skip, or having them give it up sooner. More lost their pictures in `fast-tenth-leave`, and as many missed the base.
- Counting a refusal on standby against the parent. A fast parent in a full mesh was shunned for it.
- A wrong guess: a crowd that shared nothing starved, and going back too far was blamed. The cause was that such a viewer never measures its upload, and so never left standby.

## Limits

[Rushes and queues](rushes-and-queues.md) has since lifted the last two, and deleted some of the rules above.

On WebRTC a tight mesh sends about 1.26 bytes for each byte of video, so under a cover of about 1.3 some must wait. A viewer says for itself whether it has a place, so a modified program can skip the queue, as it could before.
When 260 who share nothing overfill a roomy mesh of 200 in 2 s, about 200 of them get a picture and are then queued, though nobody falls under 99%.
At a cover of 1.0 the mesh still collapses into its queue.
