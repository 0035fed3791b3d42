# The new mesh at 100,000 viewers

**The question.** The mesh was tuned on a few thousand. What changes with depth, while there is still time to change it? Each figure is one simulated run of a shortened scenario.

| viewers arrive | scenario | 4beecc4 | 80eb5058 | 94c57380 |
| --- | --- | --- | --- | --- |
| in 95 s, at the origin alone; scored from 108 to 135 s | `rtc-cup-final` | 0.840 | 0.834 | |
| the same | `rtc-three-seconds` | 0.261, with 32,343 under 99% | 0.654, with none | |
| the same | `rtc-tight` | 0.103, with nearly all under 99% | 0.674, with 5,179 | |
| in 30 s, at four trackers; scored from 48 to 70 s | `rtc-three-seconds` | | 0.748 | 0.744 |

With no lone tracker, arrivals took about three fifths of the origin's upload, so the first three rows show a rush as much as depth.
At 3 s, the fifth layer reached 99% only 2.7 to 2.9 s after it was made, and a sixth of the upload or more was idle.

All of these are from before [the quicker top layer](a-thin-top-layer.md), which took `rtc-three-seconds` from 0.792 to 0.822 at 10,000, and before the last changes to [deep tight meshes](rushes-and-queues.md#a-deep-tight-mesh).
