# A viewer's CPU

**Decided.** The simulator asks for all of a viewer's memory at once, before each visit.

**Problem.** [At release 0.5](runs/release-0.5.md#against-earlier-versions) a viewer took 37% more CPU in the simulator than release 0.4's, and nobody knew why.
A profile is flat, and its tallest lines are first touches of memory. A dependent load takes 390 ns over 2 GB, and a prefetch 3 to 13 ns.

| `rtc-extra-time`, 3,000 viewers who come in 2 s, 14 s long, side by side | CPU seconds |
| --- | --- |
| before | 70.2, 70.3 |
| with `lab/footprint` | 58.3, 59.8 |
