# Keeping the quality steady

**Decided.** At a delay of [4 s or less](small-messages.md), the last two blocks of any layer are rescued as the base's are, and an old layer that is nearly whole gains priority. A viewer gives up a layer that it misses a quarter of the time.
If its aim turns downwards twice in two minutes, it stays below that layer for 40 s.

**Problem.** Quality changed 3 times a minute at a delay of 3 s, and 8 times in `rtc-lopsided`. We guessed that the tide was swinging. A count of each change by its cause showed otherwise:
at 3 s three quarters were layers that were aimed for and missed, and 95% of those lacked a single block, which a parent had offered.

**Options.** Simulated, 600 viewers, a 20 Mbps origin, one run each. Each cell is efficiency, and changes a minute.

| change | scenario | without | with |
| --- | --- | --- | --- |
| rescue the last two blocks | `rtc-three-seconds` | 0.814, 3.2 | 0.808, 1.6 |
| | `rtc-two-seconds` | 0.680, 21 | 0.699, 17 |
| | `rtc-lopsided` | 0.819, 7.9 | 0.765, 6.9 |
| priority for a layer that is nearly whole | `rtc-lopsided` | 0.821, 8.4 | 0.840, 4.5 |
| | `rtc-three-seconds` | 0.827, 1.3 | 0.827, 1.1 |
| | `rtc-two-seconds` | 0.715, 2.2 | 0.720, 3.8 |
| stay down after a second fall | `rtc-lopsided`, 800 | 0.813, 3.4 | 0.829, 2.9 |
| give up a layer that is often missed | `rtc-two-seconds`, 2,500 | 0.550, 45 | 0.528, 4.7 |

| what failed | how |
| --- | --- |
| Each miss lowers the viewer's own tide by 4%, which wears off in a minute | At 2,500 viewers one slow block makes everyone miss together. All backed off, the yield rose to make up for it, and the mesh swung |
| Giving a layer up at a miss in six | It cost `rtc-lopsided` 0.02, and made as many changes as it saved |
| A wait that doubles, up to two minutes | A viewer was still at the base a minute after its troubles had ended |
