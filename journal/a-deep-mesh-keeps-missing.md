# A deep mesh that keeps missing

**Superseded** by [a-load-that-holds-still](a-load-that-holds-still.md).

**Decided.** A viewer that misses a layer twice in 15 s, while blocks have under 1.1 s left, lowers a ceiling on the part of the supply that it aims for. The ceiling lifts by 0.1% a second.
All figures are simulated. The trials are in 5fe95ba3, which is in the history but not in the code.

**Problem.** At its full 300,000, `rtc-extra-time` scored 0.732, and each viewer's quality changed 15.5 times a minute. In calm, the mean of layers played swung between 3.6 and 3.9 every 13 s.

A thousand of that audience showed the same, under a 10 Mbps origin and with round trips of 30 to 150 ms. We guessed that the swinging tide made the changes. A trace, second by second, showed that it made under a tenth of them.
The rest were misses: in each segment, 3 to 5% of viewers lacked a layer that they aimed for.

That audience can carry only about 0.9 of what it takes to be its supply, because of loss, short segments, and adverts to those who share nothing.
[The response to lateness](time-in-hand.md) is proportional, so to take that tenth off it needs blocks to be asked for at 0.74 of the delay. At 8 s that is harmless. At 3 s it leaves no time for a second try.
Misses did lower a viewer's vote on the yield, but the consensus holds each vote to within 1% of the median, so they hardly counted.

**Options.** Each cell is efficiency, and changes a minute, on one to three seeds. The shallow mesh has 600 viewers and a 30 Mbps origin. Its outage is of 1 s.

| | deep, 3 s | shallow, 3 s | with an outage | 8 s: calm, exodus, outage |
| --- | --- | --- | --- | --- |
| as it was | 0.786, 11.3 | 0.831, 1.0 | 0.819, 4.6 | 0.850, 0.864, 0.823 |
| three times the response to lateness | 0.804, 9.0 | | | |
| the part rises only slowly | 0.801, 8.3 | | | |
| that, and a sum of the lateness | 0.812, 3.2 | | | 0.845, 0.849, 0.802 |
| a ceiling, lowered whenever blocks have under 1.1 s left | 0.810, 2.9 | 0.817, 0.7 | 0.782, 4.0 | unchanged |
| that, lifted fast while blocks are young | 0.802, 6.1 | 0.829, 1.1 | 0.811, 4.8 | |
| a fading rate of misses, taken off the yield's target | 0.791, 7.3 | 0.831, 0.9 | 0.815, 4.4 | |
| **the ceiling, lowered only after two misses** | 0.817, 2.6 | 0.833, 0.8 | 0.811, 4.5 | |

Lateness alone cannot tell a shallow mesh that is full from a deep one that is failing. Misses alone are too noisy, and are forgotten too soon.

**On three fresh seeds**, before and after:

| | efficiency | changes a minute | `worst_1pct` |
| --- | --- | --- | --- |
| deep, 3 s | 0.787, 0.812 | 15.3, 4.5 | 0.77, 0.72 |
| shallow, 3 s | 0.836, 0.835 | 0.9, 0.8 | 0.99, 0.98 |
| with an outage | 0.821, 0.815 | 4.7, 4.1 | 0.96, 0.92 |
| shallow, 2 s | 0.817, 0.819 | 1.0, 0.9 | 0.98, 0.91 |

**The cost.** Those who miss take less for up to three minutes, so the worst hundredth lose about 5%. The saved scenario `short-delay/two-seconds` lost 0.015 of efficiency, which is within chance, and a third of its changes.

## At full size it gains far less

`layermesh sim rtc-extra-time --seed 7303`, once each. The second build also has other changes, to the door and to lanes.

| | efficiency | worst 10 s | changes a minute | under 99% | watchers short | put out | first picture: half, 99% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| target | 0.83 | 0.75 | 2 | 0 | 0 | | 1.5, 4 |
| f1692158 | 0.732 | 0.568 | 15.5 | 324 | 661 | 308 | 2.5, 5.0 |
| with the ceiling, on ccb41fba | 0.741 | 0.661 | 12.8 | 337 | 563 | 217 | 2.6, 6.3 |

The swing in calm is gone, but **the target is missed by 0.09**, and the small mesh was only a partial stand-in. It had no rush, and most of the scored minute is one.

What stands in the way is the depth. With or without the ceiling, an upper block spends 1.38 s on average before any parent has it, and 0.35 s more on the last hop. One block alone could reach 99% in 0.27 s.
Half of the viewers have their layers at 2.29 s, and 99% at 2.77, which is the deadline. Less load did not move those figures, while the slower half of uplinks stood a fifth idle.
So the next gain must come from fewer or quicker hops for the upper layers, such as the trees that [lanes](the-race-for-the-base.md) build for the base. Three quarters of the last to have a base are the phones, who are new and share nothing.
