# Requests that can wait

**Decided.** A request for a block above the base says how long it may queue: until the block is 0.65 of the delay old, and at most 1.6 s.
The code is `core/peer/fetch/patience.go`. All figures are simulated.

## Where the uplinks went

`rtc-extra-time --viewers 800`, seed 1, over the scored minute, at 5548b2d6. Efficiency was 0.813.

| % of the sharers' upload | | the least |
| --- | --- | --- |
| video that is played | 82.0 | 89.5 at most |
| duplicates; unfinished layers | 0.9; 0.8 | 0 |
| headers of the slices' packets, which are 98% full | 7.2 | 7.7, for that much video |
| acknowledgements of slices (the split from the next is an estimate) | 2.1 | 2.3 |
| small messages: their acknowledgements; headers; bytes | 2.0; 1.8; 0.4 | 2.2 in all, with a request for each block |
| the slices' own headers; adverts that ride | 0.3; 0.4 | |
| manifests | 0.5 | |
| resends | 0.5 | 0.5 |
| handshakes | 0.2 | |
| idle | 1.0 | |

A viewer sent 134 messages a second: 62 slices, 41 requests for one block each, **15 refusals**, 11 lone adverts, 2.5 empty requests and 2.3 manifests.
So manifests and part-filled packets, which we had suspected, are small. The largest item that need not exist is the refusals, and the requests that they undo.

They follow from Little's law. A viewer keeps a request open with each of 16 parents, and is sent 27 blocks a second that way. The mean wait is then 0.55 s, and a parent
refused after 0.3. Those refused are common blocks of middle age, which rightly wait behind the young and the old. They were asked for again at once, of a parent as busy.

## The design

The child states the patience, because only it knows a block's age and its own state. It travels as an addition of four bytes, so an earlier parent passes over it and refuses as before,
and an earlier child is never kept waiting longer than it expects.

- None is stated for the base, to the origin, or by a viewer that is starting, catching up, short of the base or narrow.
- A parent must have sent 16 blocks, and not be failing. So one that swallows requests holds a block no longer than before, unless it has first served that many.
- While the base is short, a patient request takes no slot. Otherwise it could keep the base from that parent for 1.6 s.

Seeds that nothing was tuned on, with the audiences cut down. Each cell is before, then after. *Extra* is the audience of `rtc-extra-time` with no rush, and *deep* has round trips of 60 to 230 ms.

| audience, viewers | seeds | efficiency | refusals a second | all messages |
| --- | --- | --- | --- | --- |
| extra, 500 | 3 | 0.837 0.789 0.798; **0.844 0.813 0.822** | 22; 11 | 162; 143 |
| deep, 800 | 2 | 0.732 0.720; 0.744 0.738 | 10; 7 | |
| `rtc-three-seconds`, 300 | 3 | 0.823; 0.831 | 20; 9 | 176; 157 |
| `rtc-cup-final`, 300 | 3 | 0.845; 0.847 | 9; 6 | 155; 149 |
| `rtc-tight`, 400 | 3 | 0.678; 0.678 | 0.6; 0.5 | 44; 44 |
| `hostile`, 400 | 3 | 0.886; 0.888 | | |
| `rtc-loader`, 400: `saving_of_bound` | 3 | 0.961; 0.974 | 12; 6 | 103; 93 |
| `rtc-loader-close`, 400: the same | 3 | 0.946; 0.942 | 16; 4 | 119; 109 |

Nobody fell under 99% of the base. The steady part of the gain is 0.7% of the upload. The rest, in extra, came because the tide of that time overloaded the mesh, and a little more room spared many unfinished layers.

**What it costs.** A block may wait at a busy parent while another falls idle. Idle upload rose by 0.6% in `rtc-loader-close`, and with the tide pinned, half of the segments were whole up to 0.25 s later.
`hostile` at a delay of 3 s, with 300 viewers, lost 0.031 on one seed of five and at most 0.005 on the rest. We did not trace that seed. In deep, 17 viewers were short over the whole run, against 13.

## What failed

The tide's swings hide small effects, so these first ran with it pinned, on 400 viewers of the same audience with a fifth more phones. One seed each. Unchanged, that scored 0.832,
and 14.0% of the upload went on headers, acknowledgements and control. The switches are in e8a59835, with the program that makes the table above.

| design | efficiency | overhead | |
| --- | --- | --- | --- |
| three times the patience for young upper blocks | 0.836 | 13.4 | became the design |
| **runs:** up to three more blocks ride with each request | 0.808 | 14.2 | 5 fewer requests, but 9 more refusals: more is open, so all of it waits longer |
| one more rides | 0.832 | 14.1 | |
| runs with patience, and phones gather rounds of 100 ms | 0.824 | 13.3 | no better than patience alone, and 2.4% idle |
| ask a parent for nothing below what it last refused | 0.816 | 13.8 | |
| ask for a common block only where the queue is under 100 ms | 0.833 | 13.9 | under 30 ms, for any block: 0.791 |
| a request gains priority as it queues | 0.65 to 0.77 | | young blocks no longer spread |
| blocks of at least 8 packets; of at least 12 | 0.826; 0.782 | 13.9 | few messages are saved, and each hop is slower |

An urgent request that may overtake a patient one lost 0.01 to 0.04 with long round trips. Every design that opened more requests did worse.
A new cut would also have to be recorded in the ledger, which signs a segment again from its video.

- **Duplicates** were mostly second copies of an upper layer's last blocks. Cancelling the slower saved none, since both had left. Not asking twice took them from 2.7% to 0.9% with long round trips.
  Refusing what would come too late gained 0.001 in the screen below (ac83aa76).
- **Idle slow uplinks.** Moving a queued request to an idle parent filled them, but with 2.8% more duplicates (629572f8). Withdrawing it first gained 0.002.
  Priority for a viewer whose own uplink is idle, and lone adverts to those who share nothing, halved the changes of quality with the tide pinned. With the real tide and quicker first hops they gained nothing, in ten runs and two (fa2d6552).
- **A screen of eleven settings,** in 36 runs with a standard error near 0.004 (017d9e79). The best were a standing queue of 9 ms (+0.008), patience for standing requests (+0.006), rounds 4 ms apart (+0.005) and a
  greater lead for a block that has begun (+0.003). The second and last together gained 0.002 on ten fresh pairs of runs. The first needs timers more exact than a real viewer's. Base blocks in pairs saved 0.7 requests a second.
- **Acknowledgements** already ride in the native stack. The simulated wire gives each a packet, and letting an odd one ride there would show 0.4% less overhead. That is no real gain, so the model stays.

## Why a loader still sends over 105 messages

With ample upload, 91 of its 146 messages are slices of four packets. Longer ones meet the target in the simulator, but only because that lacks [Chromium's burst of four](packet-overhead.md#slices-and-chromium).
We added a rough model of it, in which the rest of a message waits a round trip or for the next message (583da499). Two seeds each, with files of 2 s at a delay of 3 s:

| slices | messages, 40 viewers | share from the CDN, 40 viewers | 200 viewers |
| --- | --- | --- | --- |
| **four packets** | 146 | 0.065 | 0.116 |
| whole blocks, with no burst modelled | 95 | 0.067 | 0.118 |
| whole blocks | 85 | 0.35 | 0.50 |
| eight packets | 111 | 0.114 | 0.27 |
| four packets, and then the rest | 112 | 0.066 | 0.138 |

A long slice's receipt reads as a queue, so the pacer slows. The last row avoids that, but still loses bytes, and in bare pages of Chromium long messages took no less CPU than short ones sent together. So slices stay as they are.
Gathering rounds for 50 ms, with a price on asking another parent, saved no requests.
