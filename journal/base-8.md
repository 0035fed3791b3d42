# base-8: Uplinks slower than the first guess collapse in a rush

**Found by** the independent review of f5c650e.

**Showed.** Ninety viewers with uplinks of 180 to 280 kbit/s arrive in 8 s, at a cover of 2.2. Three in ten missed the base for a while. If they are told their rates, next to none do.

**Cause.** A viewer assumes 480 kbit/s until it has measured, and took its link to be twice as fast as its handshakes and adverts, which bought more handshakes.
But the greater cause was the upper layers: with a ladder of one, next to nothing is missed. The tide was that of the first few viewers, who had the origin to themselves,
and of guessed uploads. So each newcomer asked for six layers for some 5 s, while it lacked a whole delay of the base.

**Mostly mended.** A link is taken to be 1.25 times as fast. And a newcomer asks for no other layer while a base that is past a third of the delay is not whole (`quality.Plan.Behind`).
That holds for the segments made up to a delay after it came. On 20 fresh seeds, the base missed fell from 1.8% to 0.14%, and the viewers under 99% from 379 of 1,800 to 31. On ten more, 41 of 900 were.

**Cost.** None was measured in efficiency. With the other mends of slow links, `rtc-cup-final` and `rtc-tight` at 1,000 viewers went from 0.834 and 0.659 to 0.833 and 0.660 (simulated, seed 7).

**Open.** Those few. And where every uplink is about 120 kbit/s, a quarter of the base is missed for good. Such a link's buffer holds little more than one slice,
so too high an estimate shows as loss and not as delay, and the pacer goes by the quickest receipts. It swings between half and twice the truth, and a fifth of the upload goes on resends.

| tried | base missed, at 120 kbit/s |
| --- | --- |
| nothing | 24% |
| a first guess of 112 kbit/s | 21% |
| slices of one packet | 21% |
| a cut of 15% whenever a third of the receipts are 300 ms late | 20% |
| a sixth of the handshakes | 17% |
| an estimate that can never pass 128 kbit/s, or 112, which no viewer could know | 9%, or 4% |
| the viewers told their rates | 1% |

Pacing more slowly while a guess has had no receipt did not help the rush.

**Tests.** `TestSimulatedUplinksSlowerThanTheFirstGuessCostLittleBase`, `TestANewcomerIsBehindUntilItsOlderBasesAreWhole`, `TestALinkThatIsBusyWithHandshakesIsNotTakenToBeMuchFaster`.
`TestSimulatedUplinksWithRoomForOneSliceCostNoBase` is expected to fail.
