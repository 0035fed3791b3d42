# base-7: A stalled uplink costs the base

**Found by** the independent review of f5c650e.

**Showed.** An uplink that stalled for 3 s cost its viewer up to 8 s of picture, and a fall from 20 to 0.4 Mbps up to 11 s. One cut to under 50 kbit/s loses more (K20).

**Cause.** Lost requests are sent again up to 3 s later, and by then parents had hung up: after 5 s, or 2.5 s if they were its children too. It then had to shake hands through that same uplink.

**Mended in part.** A silent child stops counting after 5 s, but is kept for 10 s, except by the origin. A silent parent that is a child too is given up only as a parent. A choked viewer asks only for the base.
Over 40 seeds of 20 stalls each, 8 viewers are under 99%, where 41 were.

## Stalls, and what is sent into them

| cause | mend |
| --- | --- |
| A viewer went on sending to every parent. Each lost message doubled that connection's wait, and the next could not pass it. | While three parents, or any if it suspects its uplink, have requests that nothing later has overtaken, it sends those nothing. |
| It invited children and asked for addresses while choked. | It does neither, unless it is nearly alone. |
| A connection that had ended went on resending blocks for 5 s. | One that still has blocks queued 0.5 s after the goodbye is closed, in the transport and in the simulator. |
| **The simulator was wrong.** It timed a repair from when the buffer would empty, and kept that time when the uplink recovered. So a stall of 3 s could silence a connection for 9. | A repair is due no later than 3 s after the buffer does empty, as `docs/developers/lab.md` says. |

| viewers under 99% | before | the first mend alone | the simulator's alone | all |
| --- | --- | --- | --- | --- |
| `uplink-stall`: 20 stalls of 3 s on each seed | 9 in 30 seeds | 3 in 30 | 2 in 30 | 0 in 88 |
| `uplink-cut`: 5 falls to a fiftieth on each | 9 in 16 | 4 in 16 | | 2 in 48 |

**Open.** What is in the modem when the rate falls must leave before any request can. The pacer keeps 25 to 50 ms there, and up to 140 ms while it tries a higher rate,
which is then 1 to 7 s. Of 104 falls, the three that cost over one segment had more than 3.4 s. A fall to a hundredth doubles these, and costs half of such viewers the base.
An uplink of under 20 kbit/s is mostly filled by its acknowledgements: the trickle that was traced had about 9 kbit/s, and acknowledging its base takes 8.

A stall can still cost two segments, on about one seed in a hundred, though on none of the 24 that the test has: every connection waits 3 s to resend, and meanwhile the verdict of a choke lapses, so parents are blamed.

The simulator closes an ended connection while any of a block is unacknowledged, as a native viewer does. A browser goes by `bufferedAmount`, which need not count what has been sent once,
so it may go on resending for the 5 s. That has not been measured.

## A shorter queue

Keeping 12 ms in the link, in place of 25 (`standingQueue`), mends most falls to a hundredth. These are simulated, at 8aeb2c4.

| | 25 ms | 12 ms | 25 ms, and steps of at most a quarter |
| --- | --- | --- | --- |
| `uplink-cut-deep`, 20 seeds: viewers under 99% | 33 | 1 | 28 |
| the same with the fall at 28 s or 42 s, 12 seeds of each | 50 | 5 | |
| `uplink-cut`, 20 seeds | 0 | 0 | 1 |
| kbit/s played by 300 viewers of `rtc-tight`, and of `rtc-cup-final`; seed 11 | 552, 3,147 | 564, 3,156 | |

The tests of the core pass with it, except that eight expected failures which are pinned to a seed no longer fail there.

**It has not been adopted.** It changes every node's pacing, and halves the margin by which an empty queue is told from noise. Its cost on real links is barely known: no run had jitter, a browser, or a full link of over 6 Mbps.
In two real runs each, a partly used uplink of 2 Mbps served as much either way. One of 10 Mbps served 1.8 and 2.1 Mbps with it, and 2.1 and 2.3 without. One of 6 Mbps, with more demand, served 4.4 and 5.3, against 4.2 and 5.0.
At about 61b45f9 the explorer failed 77 of 1,000 seeds with it, as many as dac1337 did without.
And `TestSimulatedHowOftenAViewerIsToldThatARichMeshHasNoRoom` then fails: on seed 3 a viewer is told that there is no room, at a cover of 8.1.

**Also tried.** Hanging up on the parents that were children too, and a lead of 70 or 80 for the base, each changed less than chance does.

**Tried later.** Believing a choke although receipts over 1 s late still came, with no bound on the cut after a slice was 0.7 s late. Four uplinks that fell from 20 Mbit/s to 100 kbit/s skipped 22 segments either way, and two explorer trials skipped 10 to 17% fewer, so it was not kept.
In the traces the viewer knew within 4 s, and had dismissed its children. What was already in its modem took 7 to 13 s to leave.

**Tests.** `TestSimulatedHowOftenAShortStallOfTheUplinkCostsTheBase`, `TestNothingIsSentBehindRequestsThatAreStuckInTheUplink`, `TestAViewerWhoseOwnLinkIsFullInvitesNobody`,
`TestAConnectionDoesNotLingerToSendBlocksThatNobodyWants`, `TestARepairDoesNotWaitForABufferThatHasEmptied`; and for the earlier mends, `TestANeighbourWhoseUplinkStallsIsStillAChildAfterwards`,
`TestASilentChildStopsCountingBeforeItIsForgotten` and `TestAChokedViewerAsksOnlyForTheBase`.
`TestSimulatedFastUplinkThatTurnsSlowCostsNoBase` and `TestSimulatedUplinkCutToATrickleCostsNoBase` are expected to fail.

## Hanging up

On real processes it was not the modem that held the requests up, but the connections' resends. Ending those connections mended that, and [was undone](../shown-capacity.md#what-was-undone), because a mere dip then blacked out the children.
A slow uplink that falls to a trickle during an outage has no overdue request, so it keeps its children.
