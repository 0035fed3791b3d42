# The last viewers to miss the base

**Decided.** Five small changes, of which one only deletes a rule. All figures are simulated, unless they say otherwise. The trial's switches are in 9ba20ad2, which is in the history but not in the code.

- A base that is not whole when it should be handed over is waited for until it is nearly due. That was [undone](bugs/half-segment.md).
- On lanes, the last block of a base leaves its carrier's queue at 0.8 of the delay, and not 0.9.
- In a mesh that is not roomy, those who take a second layer no longer keep six more parents.
- A newcomer with a narrow download starts only with its second base in hand.
- One that came in a rush is trusted until it is seated or queued, and not only while the trackers are busy.

**Problem.** Each of [six hard scenarios](runs/the-base.md) missed by a few viewers on some seeds. Every skip was printed with its missing blocks, their holders and the open requests, and every move of a gate with its reading.

| what the trace showed | where | mend | what it gained by itself |
| --- | --- | --- | --- |
| Most skips lacked one block, which was often on its way. They were decided up to 250 ms early, for the sake of a late timer. | all | Wait, for up to half a segment. | −0.69 in `parents-lost`, −0.7 at 2 s |
| That block had six to nine holders, and was asked for 0.1 s before the skip, or never. | `rtc-tight-two-seconds` | Ask any parent sooner. | −0.2 at 2 s and −0.5 at 3 s, which is barely beyond chance |
| The victims were the first viewers, and mostly the origin's children. Their links gave a cover of 1.10, where the rest had 1.2 to 1.45. Takers of a second layer had 13 parents, which thinned every share for those who had six. | `rtc-tight-outage` | Delete the rule. | −1.1 |
| Narrow viewers skipped 5 to 9 s after they came, each time behind one lost packet. | `rtc-narrow` | Start with more in hand. | 6.2 skips a run, to 1.0 |
| Viewers with half of the delay in hand were queued at 10 s, just after the trackers had calmed. To return takes 11 s or more. | `rtc-rush` | Go on trusting. | 2.6 queued a run, to 1.6 |

A bare figure is the change in the mean of ln(1 + misses), from runs in which each change was on at random. The scenarios were cut down to 100 to 300 viewers.

**A running player can wait.** We had assumed that it could not. In real Chromium, with every fourth segment handed over 30 ms before it was due, 16 to 21 of that segment's 30 pictures were shown, and none was late.
The segments beside it lost up to five. A skip shows none. The score counts such a segment as played, so it is a little kinder than the screen.

**What it costs.** Where two fast viewers carry a tight mesh, the second layer spreads less well: `two-fast` and `two-fast-late` lose 0.02 to 0.03 of efficiency. A narrow viewer's first picture comes about a second later.

## What failed

| idea | result |
| --- | --- |
| A viewer whose links give less than the tide takes up to three more parents | It seemed to halve the misses after an outage, but gained nothing beside the deletion. In an overfull mesh it cost 0.14 of efficiency, and twenty times the lost base. |
| The origin's children keep as many parents as the rest | No gain. |
| Nobody takes a second layer while a tight mesh is late | No gain. |
| Requests for a base count on the time that playout will wait | +0.5 at 2 and 3 s: slow parents are then chosen. |
| A rush is trusted up to a lack of 0.6, and not 0.45 | `rtc-rush` waited 15.8 s at most, against 20.2. But `rtc-crowd` put out 0.6 watchers a run, against none, for 0.05 more efficiency. |
| That, but only if there was no audience yet | 17.3 s, which is no better than without. |
| A backlog is tried with 0.53 of the delay left, and not 0.6 | Nearly three times as many were put out. |
| A choked viewer sheds parents, since acknowledging sixteen fills its uplink | Parents that withhold manifests then cost it a segment on every seed. |

## The judges of congestion

None was removed. Five more of their rules were turned off at random, in 420 runs of fallen, slow and narrow links. That is too few to clear a rule: the noise was 0.2 to 0.5.

| without | result |
| --- | --- |
| An advert that overtakes a manifest | No honest run was worse, again. But a viewer whose parents withhold manifests lost its picture on 20 seeds of 20. |
| The queue that all parents' frames share | −0.4 on thin links. It is there for tight meshes, which these runs did not have. |
| Not doubting a download's limit while requests are held up | +0.2 to +0.3 in four scenarios |
| The same, while blocks wait for repairs | +0.3 in two |
| Fewer receipts from a congested uplink | +0.2 in two, and −0.45 in one |

So neither of the wider aims is met: six places still judge congestion, and lanes still sit beside standing requests, for [the reasons that the race gave](the-race-for-the-base.md#lanes-for-every-layer).
