# Losing quality in proportion

**Decided.** One measure, the seconds of base in hand, says how many layers a viewer may ask for. It replaces a retreat of half a delay, a rule for newcomers, a rule for a late base
and a rule for quiet parents, each of which meant "only the base". Lateness travels in each parent's report and multiplies the tide directly. Lower layers gain priority faster than higher ones.

**Problem.** In `rtc-exodus` and `rtc-outage`, the worst ten seconds were far under what the upload allowed. A trace of the mean tide, aim and lateness, second by second, showed three causes.

1. **Demand did not follow the tide.** The marks of slow viewers were bunched at the top of each layer. As the tide fell from 3.5 to 2.6 Mbps, the mean aim fell only from 2.96 to 2.73. Then it fell to 1.9 in four seconds.
2. **A shortage fell on every layer alike**, since all the upper ones had one priority. With a tenth too little upload, a quarter of the audience played only the base.
3. **Lateness acted through the yield**, which sums its errors, as the backlog does. The tide reached its lowest 20 s after an outage, and took 25 s more to come back.

**Options.** Simulated, 600 viewers, one run each. The exodus is 10% in 40 s, with a 20 Mbps origin. The outages are of 3 s and 1 s in 55 s, with a 40 Mbps origin. Each cell is efficiency, and its worst 10 s.

| each on top of the last | exodus | outage |
| --- | --- | --- |
| as it was | 0.810, 0.655 | 0.732, 0.509 |
| the marks of the slow are spread out | 0.833, 0.747 | 0.736, 0.558 |
| lower layers gain up to 60 more with age | 0.855, 0.813 | 0.748, 0.591 |
| that at 40, and base in hand in place of the four rules | 0.869, 0.790 | 0.761, 0.633 |
| a segment sheds the layers that there is no time for | 0.867, 0.791 | 0.763, 0.655 |
| as it was, but with rounds that run on news | 0.818, 0.701 | 0.698, 0.411 |
| that, all of the above, and lateness in the report | 0.865, 0.791 | 0.775, 0.649 |
| and [steady quality](steady-quality.md) | 0.868, 0.817 | 0.796, 0.671 |

Shedding by the time left gains least: 0.005 at 2,500 viewers, where it raised the worst 1% from 0.81 to 0.88.

With liars, who now falsify their lateness too, `doomsayers` went from 0.891 to 0.929, `boasters` from 0.898 to 0.943 and `hostile` from 0.858 to 0.882.

**Short delays.** At 2 s, half of the delay has passed before the median block arrives, even in an idle mesh. So both the time in hand and a comfortable lateness are
parts of what remains of the delay after a fixed time for spreading. With the rest, that took `rtc-two-seconds` to 0.70 at 600 viewers.

| what failed | how |
| --- | --- |
| Aiming for up to 12% more while blocks are young, through the yield | The tide swung with a period of about 40 s: 3.7 changes a minute in `rtc-cup-final`, against 0.7. It is now 3%, and direct |
| Twice the gain on the yield, with lateness smoothed | 0.749 in the outage, against 0.775 |
| A weight of 60 for lower layers | 2.9 changes a minute in `rtc-cup-final` |
| Half the response to lateness, and less shedding | The worst 10 s of the outage rose from 0.594 to 0.616 at 1,200 viewers, but changes at a delay of 3 s rose from 1.7 a minute to 3.1 |
| Less base in hand: 0.35 and 0.15 in place of 0.5 and 0.25 | No more efficient, and the worst 1% fell from 0.87 to 0.75 |

**The limit.** Upload that is idle while the origin is away cannot be used later. `rtc-outage` is away for 6 s of 125, and for about 2 s more while children reconnect.
That is 6% of the upload, so a mesh that scores 0.85 in calm can score about 0.80.

**Open.** The worst ten seconds of the whole exodus, about 0.76, come when it has ended. The tide is then just over three layers, and a tenth of the audience aims for the fourth.
Among so few, some of its blocks never reach their parents, and the layer is wasted. Nothing that was tried moved it by more than 0.005: less favour for the origin's children or for the fast, less hysteresis,
more viewers passing blocks on, or less weight for the lower layers.
