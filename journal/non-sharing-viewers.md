# An allowance for a viewer who shares nothing

**Decided** (0c61e6d). Such a viewer is promised that it sends at most 15% of what it plays, plus 50 kbit/s. So it dials and answers only while it is
within 12%, plus 40 kbit/s and an advance of 20 kB, which leaves the rest for requests and acknowledgements. With under 10 kB left of the promise and
the advance, it fetches only the base.

**Problem.** The explorer found such a viewer over the promise in three of 400 seeds from 1000001. Handshakes were paid for out of idle upload, and
its uplink is always idle. In seed 1000047, where half shared nothing, one dialled about four times a second throughout. A smaller share of idle
upload would not do, since others dial it too.

**What it costs.** Simulated, with `layermesh sim rtc-match-day.toml --viewers N --seed S`:

| viewers, seed | `join_p99_s` before | after |
| --- | --- | --- |
| 1,000, 1 | 4.15 | 6.95, which misses the target of 6 |
| 600, 2 | 3.75 | 3.08 |
| 600, 3 | 3.75 | 4.08 |

The slowest are behind symmetric NATs, and need many dials; a few took 6 to 9 s before, too. On later code, with 1,000 viewers on seeds 1 to 3 and an
efficiency of 0.837 to 0.840 throughout:

| | `join_p99_s` | `worst_1pct`, whose target is 0.55 |
| --- | --- | --- |
| bfd474c | 8.95, 6.55, 4.35 | 0.49, 0.62, 0.41 |
| 79800cf, with the allowance and other changes | 3.95, 7.55, 5.95 | 0.44, 0.45, 0.47 |

**Leaving early.** Video is paid for when fetched, and earns only when played, so one who filled its buffer and left within 11 s could be over. Seed
1000501's scenario had that violation under four of seeds 1 to 8, and in none now that upper layers wait. Efficiency went from between 0.952 and 0.991
to between 0.975 and 0.991, and fell in four runs, by 0.009 at most. The base is never held back, so this is no guarantee.
