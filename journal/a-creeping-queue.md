# A queue that crept up for as long as an uplink was busy

**Decided.** Every 16 s, an uplink that is at least 95% used lets its queue empty, waits 20 ms more, and sends every child an advert. All figures are simulated, one run each.

**Problem.** `rtc-cup-final` had a median first picture of 1.54 s at 10,000 viewers, where the copies that we tuned on had 1.35 to 1.45 s.
We guessed that the size was the cause, through the tracker's contacts. But 2,600 viewers also had 1.35 s. What the copies shared was that they were cut to under 100 s.
With 300 viewers for 225 s, and 150 newcomers throughout, the time grew steadily. Each figure is the median of 30 newcomers:

| arrived at about | 45 s | 85 s | 125 s | 165 s | 205 s | all | efficiency |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no rest | 1.33 s | 1.41 s | 1.49 s | 1.47 s | 1.60 s | 1.46 s | 0.833 |
| a rest every 32 s | 1.31 s | 1.32 s | 1.35 s | 1.32 s | 1.34 s | 1.32 s | 0.834 |
| **a rest every 16 s** | 1.21 s | 1.31 s | 1.25 s | 1.28 s | 1.27 s | 1.28 s | 0.836 |

A child reports how much later a slice is than the quickest advert that it has had. It raises that mark by 1 ms every 4 s, to allow for the drift between two clocks, and only a quicker advert lowers it.
The pacer keeps 15 ms of queue above the children's marks. So on an uplink that never ran dry, no quicker advert came, and the queue could grow by 15 ms a minute.
A new child takes the queue that it finds for distance, which adds to that. Each trip of a newcomer's handshake waited behind such a queue. After three minutes, 30 busy viewers had a mean queue of 75 ms, and with the rest they have 33.

Delay-based congestion controllers are known for this fault, and the usual cure is to drain the queue now and then. The adverts are needed too, since few children would otherwise be sent one in that moment.

**Cost.** About three more frames a viewer-second, of 150. With 1,100 viewers for 110 s, the rest alone took efficiency from 0.839 to 0.841, and a first picture from 1.36 to 1.26 s.

**Not tried.** A smaller allowance for drift would only slow the growth. The origin does not rest, since it has a stated limit.

**The lesson** is that a scenario that has been cut short hides whatever grows with time. A small audience for the full length costs as little.

## Not in a tight mesh

At first every busy uplink rested. After an outage in a full mesh, a watcher then skipped one segment too many on 3 of 80 seeds, where none of 120 had before.
With rests only in a roomy mesh, none of 80 did. A tight mesh's uplinks usually have idle moments, in which their queues empty.
