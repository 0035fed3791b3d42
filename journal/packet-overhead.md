# Cutting the overhead of packets

**Decided.** Four changes of design, all in protocol 4 (eef7aa3). Adverts **ride** with blocks and requests. Blocks leave in paced **slices**. The
**pacer** is charged with what the driver really sends. A neighbour is asked to carry blocks **both ways** before a stranger is dialled. Native nodes
also thin their acknowledgements. A fifth, [standing requests](pull-versus-push.md#standing-requests), was built and lost. [The
results](runs/release-0.2.md#on-real-webrtc) have the real figures.

**Problem.** On [the real wire](webrtc-link-model.md), a lone message of 20 bytes costs 190 with its headers and acknowledgement. A block of 21 kB is
far more than a 300 kbps uplink's buffer, so its tail was dropped and sent again. And the core paced only what it had sent itself, while
acknowledgements of a fast download filled a quarter of a slow uplink unseen. So the slowest viewers were always congested, and in a tight mesh they
are the whole supply.

**The steps.** Simulated on the `webrtc` wire, seed 1, each on top of the last. The roomy audience is 420 viewers at a cover of 8.5, and the tight one
780 at 1.45.

| step | roomy: efficiency | tight: under 99% of the base |
| --- | --- | --- |
| release 0.1 | 0.770 | 861 |
| slices, riders and the meter, with the old estimate of the uplink | 0.795 | 334 |
| (the same, if every viewer is told its rate) | (0.845) | |
| a pacer that models the queue | 0.833 | |
| 100 ms of requests open with a parent, where it was 550 | 0.841 | 12 |
| links both ways | +0.004 | 0 |

The third row showed that what was left was not the wire but the estimate, which we would not have guessed.

## Riders

A busy parent sends an advert only in the same packet as a slice or a request, where it costs its own bytes. Each block then brings the next request.
It sends adverts alone only when it has under 150 ms of work queued, and spends at most 5% of its upload on those. That replaced the rules on when
each piece is worth an advert.

## Slices, and Chromium

A slice is two or four packets, about 40 ms of the uplink. Chromium sends four packets and then waits for an acknowledgement, so a whole block took
several round trips, and its receipt read as a queue in the uplink. 80 real browsers scored **0.687** with whole blocks, and **0.841** with slices of
four packets and a receipt for the quickest (one run each, the second with a standing queue of 50 ms).

## The pacer

The old estimate took the median of recent rates, and backed off when it saw a queue, so it swung between a full buffer and an idle link. The new one
predicts when each slice will leave, and a child's receipt says when it did. The difference corrects both the queue and the rate, and it keeps 25 ms
waiting (`internal/core/pacer`). Acknowledgements, resends and handshakes enter through the driver's meter. The supply is counted after all of them,
so one set of thresholds serves both wires.

## Fewer open requests

A third of all requests (36%) were being refused for having waited too long. Each cost two messages, and kept its block from being asked of a parent
that was free. With less open, switches fell from 1.8 to 0.8 a minute. We kept 150 ms.

## Links both ways

A connection's handshake and keepalives are paid once, and a request can ride with a slice going the other way. It hardly matters in a roomy mesh.
In the tight one, handshakes fell from 2.0% of the upload to 0.7%.

## Acknowledgements

SCTP acknowledges every second packet. Each acknowledgement covers all before it, so a native node holds one for 20 ms and sends only the last of up
to five (`rtc/acks.go`). 140 real viewers scored 0.822 without that and **0.842** with it, in one run each. It knows an acknowledgement by its length,
since it sees it encrypted. A browser cannot do this. [Our own SCTP](native-stack.md) has since replaced that filter.

## What failed

None of these was committed. They were small changes, and each lost in its first runs.

| idea | what happened |
| --- | --- |
| Larger blocks, or more patience before a refusal | No gain. The cost was in the refused requests, not in the count of blocks |
| Advertise a rare block at once, alone | +0.004, which did not pay for its rule |
| Seek more parents when the base runs late | More handshakes in the very uplinks that were full |
| One more open request when behind; a lower quantile of receipts; a standing queue of 50 ms; steps capped by a remembered ceiling | No gain |
| Count overhead as it comes | A crowd's handshakes made a growing mesh look full, and queueing people takes more handshakes. It is now averaged over 12 s (c1bd956) |
| A pacer with no floor | Rarely, one was cut so low that no slice ever left, so no receipt could raise it. What the link is seen to carry is now a floor (c1bd956) |
