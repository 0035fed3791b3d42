# base-8: Uplinks slower than the first guess collapse in a rush

**Found by** the independent review of f5c650e.

**Showed.** Ninety viewers with uplinks of 180 to 280 kbit/s arrive in 8 s, at a cover of 2.2. Three in ten missed the base for a while. If they are told their rates, next to none do.

**Cause.** A viewer assumes 480 kbit/s until it has measured, and took its link to be twice as fast as its handshakes and adverts, which bought more handshakes.
But the greater cause was the upper layers: with a ladder of one, next to nothing is missed. The tide was that of the first few viewers, who had the origin to themselves,
and of guessed uploads. So each newcomer asked for six layers for some 5 s, while it lacked a whole delay of the base.

**Mostly mended.** A link is taken to be 1.25 times as fast. And a newcomer asks for no other layer while a base that is past a third of the delay is not whole (`quality.Plan.Behind`).
That holds for the segments made up to a delay after it came. On 20 fresh seeds, the base missed fell from 1.8% to 0.14%, and the viewers under 99% from 379 of 1,800 to 31. On ten more, 41 of 900 were.

**Cost.** None was measured in efficiency. With the other mends of slow links, `rtc-cup-final` and `rtc-tight` at 1,000 viewers went from 0.834 and 0.659 to 0.833 and 0.660 (simulated, seed 7).

## Uplinks with room for one slice

Where every uplink was about 120 kbit/s, a quarter of the base was missed for good. Such a link's buffer holds little more than one slice,
so too high an estimate shows as loss and not as delay, and the pacer goes by the quickest receipts. It swung between half and twice the truth, and a fifth of the upload went on resends.
No single change helped much:

| tried | base missed, at 120 kbit/s |
| --- | --- |
| nothing | 24% |
| a first guess of 112 kbit/s | 21% |
| slices of one packet | 21 to 23% |
| a cut of 15% whenever a third of the receipts are 300 ms late | 20% |
| a sixth of the handshakes | 17% |
| an estimate that can never pass 128 kbit/s, or 112, which no viewer could know | 9%, or 4% |
| the viewers told their rates | 1% |

Pacing more slowly while a guess has had no receipt did not help the rush.

**Traced.** Slices sent at the first guess are lost by the dozen, and their repairs fill the link for some 20 s. Few receipts come meanwhile. Children give the requests up, drop the parent as barren, and dial another, whose handshake is lost too.

**Partly mended.** Four rules hold together where the estimate is under 150 kbit/s (`Pacer.Thin`). Slices are of one packet. They slow down once 10 kB have had no receipt. The estimate grows by a tenth at most.
And a busy link saves up no burst of handshakes. On 24 fresh seeds, the base missed fell from 27% to 12%.

**Cost.** The least slice that a child accepts is now 800 bytes. In the pacer's own model a thin link is a few hundredths less full, and takes some seconds more to find that it has improved.

**Open.** That 12%, and the few in a rush. Even viewers who are told their rates leave a few under 99% in most runs, since half of such an uplink goes on headers, acknowledgements and handshakes.

| also tried, with rules like those | result |
| --- | --- |
| thin up to 200 kbit/s | 10% missed, but a link of 160 kbit/s is then under nine tenths full |
| the wait for receipts on every guess too, and a first cut to a fifth | 8%, and half as many under 99% in a rush; not measured on ordinary crowds, whose every newcomer it would slow |
| a wait after 5 kB | 18% |
| five parents; more patience with a parent that loses requests | no gain |
| a first guess of 96 kbit/s | 1%, so the rest is the first guess; but nobody can know to make it |

**Tests.** `TestSimulatedUplinksWithRoomForOneSliceDoNotCollapse`, `TestAThinLinkIsSentLittleWhileNoReceiptsCome`, `TestAThinLinkIsProbedInSmallSteps`,
`TestSimulatedUplinksSlowerThanTheFirstGuessCostLittleBase`, `TestANewcomerIsBehindUntilItsOlderBasesAreWhole`, `TestALinkThatIsBusyWithHandshakesIsNotTakenToBeMuchFaster`.
`TestSimulatedUplinksWithRoomForOneSliceCostNoBase` is expected to fail.

**Later.** A first guess of 240 kbit/s did not help here, and [was undone](../shown-capacity.md#what-was-undone). Guesses down to 110 kbit/s left 1 to 3 of 45 short, and queued crowds that had room.
