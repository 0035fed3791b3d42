# A viewer who shares nothing has an allowance

Such a viewer dials, and answers dials, only while all that it has sent is within 12% of what it has played, plus 40 kbit/s and an advance
of 20 kB (`peer/thrift`). It is promised 15% and 50 kbit/s. The rest is for requests and acknowledgements. While the promise and the advance
leave it under 10 kB, it asks only for the base.

**The problem.** In three of 400 seeds from 1000001, `layermesh explore` found such a viewer over the promise. Handshakes were paid for out of
idle upload, and its uplink is always idle. In seed 1000047, half of the audience shared nothing, so nobody could find enough parents, and
one viewer dialled about four times a second for the whole run. A smaller share of idle upload would not do, since others dial it too.

**What it costs.** Simulated, with `layermesh sim rtc-match-day.toml --viewers N --seed S`:

| viewers, seed | `join_p99_s` before | after |
| --- | --- | --- |
| 1,000, 1 | 4.15 | 6.95, which misses the target of 6 |
| 600, 2 | 3.75 | 3.08 |
| 600, 3 | 3.75 | 4.08 |

The slowest are behind symmetric NATs, and need many dials. Before, a few of them took 6 to 9 s too. On later code, at 1,000 viewers and seeds 1 to 3,
it was 8.95, 6.55 and 4.35 s at bfd474c, and 3.95, 7.55 and 5.95 s at 79800cf, which has the allowance and other changes. `worst_1pct` was 0.49,
0.62 and 0.41 at the one, and 0.44, 0.45 and 0.47 at the other, against a target of 0.55. Efficiency was 0.837 to 0.840 at both.

**Those who leave early.** Video is paid for when it is fetched, and earns only when it is played. So a newcomer that filled its buffer with every layer, and left
within 11 s, could still be over. The scenario of seed 1000501, simulated under seeds 1 to 8, had that violation in four runs, and has it in none now that the upper layers wait.
Efficiency was 0.952 to 0.991 before, and 0.975 to 0.991 after; it fell in four of the eight, by 0.009 at most. Requests for the base are never held back, so this is no guarantee.
