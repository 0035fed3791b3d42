# A newcomer behind a strict NAT

**Decided.** A viewer whose dials mostly fail says so when it asks for contacts, and is told first of viewers that others like it have reached. Until its parents can carry the base, and for a delay at most, it starts only with three bases whole. All figures are simulated.

**Problem.** The first run of `rtc-match-day` at its full 200,000 (50b3d86b, seed 8401) queued 1,073 viewers after their first picture, although the cover was 7.3. All were behind strict NATs, and 95% were within 6 s of that picture.
With 1,500 viewers it happened to nobody, and with 4,000 to one strict viewer in a hundred. At 200,000 it was one in 26.

A trace showed two causes. Only a sixth of that audience can be reached from behind a strict NAT, and nobody knew which sixth.

1. A busy tracker names one contact every two seconds, so the first parent takes several visits.
2. That parent names others at random, so the viewer gained under one parent a second. It began on what one or two had in stock, and then ran dry.

**Options.** Each is one run, with the same seed. The rush is 36,000 of match day's audience in 32 s, and the trickle is 4,000 in 110 s. The figures are for the strict viewers who came after 12 s: 2,600 and 433.

| | queued after a picture: rush, trickle | median first picture, s | parents 3 s after the first |
| --- | --- | --- | --- |
| as it was | 19, 4 | 5.9, 1.9 | 3.8, 4.1 |
| open parents are named first | 11, 1 | 6.0, 1.9 | 4.4, 5.2 |
| that, six dials at once, and no picture until the parents' shares cover the base | 1, 0 | 7.4, 3.4 | 4.3, 4.7 |
| named first, and two bases in hand | not run, 0 | not run, 2.2 | not run, 5.2 |
| **named first, and three bases in hand** | 2, 0 | 6.5, 2.4 | 4.4, 5.1 |

We guessed that more dials at once would find parents sooner. The third row found fewer, and held the slowest tenth of the trickle for 9 s. Its two changes were not tried apart.

**The cost** is half a second on a strict viewer's first picture. A liar can call itself open, but is named only by viewers that it is serving, and a viewer's other contacts are still drawn at random.

**What stayed,** until [it was mended](bugs/walled-rush.md). The first cause was untouched: in the rush, one strict viewer in ten waits 11 s. The tracker could name open viewers first, but only the few on its panel stay connected for long enough to learn that they are.

**On a fresh seed** (8701, the rush, once each, 48c69349's parent against 5193d270), watchers short fell from 16 to 2. But viewers under 99% rose from 400 to 478, probably since a long wait for a first picture counts there too.
The slowest hundredth's first picture went from 11.0 to 12.8 s. The code of the options that lost was not kept.
