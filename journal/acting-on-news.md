# Acting on news

**Decided.** A viewer makes a round when an advert, a piece or a refusal arrives, at most once in 15 ms, and otherwise every 125 ms. Manifests come by a
[standing request](pull-versus-push.md). The pacer finds an uplink's rate from its bursts. Blocks have at most four packets for each second of the delay.

**Problem.** At delays of 3 s and 2 s, efficiency was 0.60 and 0.45, with a quarter or more of the upload idle. Each hop waited for the child's timer, and no block
could be asked for until its manifest had been advertised, requested and sent.

All figures are simulated, one run each, with the scenario cut to 30 to 50 s, no churn, and a 20 Mbps origin. Runs that should be alike differ by about 0.02.

| change, by itself | scenario, viewers | without | with |
| --- | --- | --- | --- |
| Rounds on news, and standing manifests | 3 s, 800 | 0.756 | 0.812 |
| | 2 s, 800 | 0.547 | 0.631 |
| The pacer goes by long bursts only | 2 s, 1,500, the yield fixed at 0.85 | 0.537 | 0.586 |
| and a burst of 80 ms is long enough, and counts for its own length (100 ms was kept) | the same | 0.586 | 0.617 |
| Blocks of at most 8 packets | 3 s, 1,500 | 0.811 | 0.828 |
| Of at most 6, against 8 | 2 s, 1,500 | 0.685 | 0.664 |
| Open requests for two round trips, not for 150 ms more | 2 s, 1,500, rates known, the yield fixed at 0.95 | 0.746 | 0.765 |
| Lone adverts under 50 ms of queue, not 150 | the same | 0.765 | 0.780 |

**Why the upload was idle.** The pacer raised its estimate only when a typical slice had ended 150 ms of unbroken sending. At a short delay a fast uplink is busy in a burst after each segment,
and most slices are not at the end of one. After 38 s the fastest tenth still believed 0.8 of their rate, the tide followed that supply, and so nothing ever asked more of them.

**What failed.**

- *Telling children at once of every rare block.* With prompt rounds nearly every block is fetched while only one or two parents have it. So this sent 50 more adverts a viewer-second, and scored 0.776 against 0.812 at 3 s.
- *Telling only fast children, and only of the earliest blocks,* cost 4 adverts a second, gained about 50 ms, and scored 0.774 against 0.765. Standing requests gain 300 to 400 ms, so it was not kept.
- *More open requests* (500 ms of the share) and *twice the patience* both lengthened the tail: 0.530 fell to 0.507, and then to 0.442.
- *Other priorities.* In a loaded mesh at 2 s that scored about 0.78, more weight for age gave 0.52, half as much 0.71, less for rarity 0.43, and none for a fast child 0.65. The weights were left alone.

**Rules that might go.** Without `makeWay`, `rtc-cup-final` scored 0.839 and 0.843 against 0.841 twice, and `rtc-tight` 0.659 against 0.660 twice, so it can probably be deleted. The penalty for each copy
earns a little (0.835 and 0.833 without). So does the shorter patience for the base: without it more viewers of `rtc-tight` fell under 99% on three seeds of three.

**Cost.** At 8 s a viewer sends 155 to 159 frames a second, where it sent 151.
