# Who was still missing the base

**Decided.** Admission stops a little sooner, a newcomer with a picture is never turned away at the door, and a viewer believes parents who all say that there is room.
The origin's long-standing children take a contested layer first. All figures are simulated.

## In a crowd

`rtc-overload` doubles a tight audience in 30 s. In about half of its runs at 10,000, one to three viewers fell under 99% or lost their places. We printed every skip,
with the viewer's age and open requests, and found three kinds.

| who skipped | why | change |
| --- | --- | --- |
| 5 s old | It was quick to a picture, and was then turned away at its fourth reading of the cover | One with a picture is not turned away (3e33d74) |
| minutes old | The mesh ran overfull for some seconds | Newcomers withdraw under a cover of 1.085, not 1.06, and enter from 1.10, not 1.09 (f165dc7) |
| 10 s old, with a low estimate of its uplink | It yielded to everyone, even those with no picture to lose | With a picture it yields 0.3 as much (f165dc7) |

Five runs of five were then clean. It costs 0.017 of that scenario's efficiency, since more wait. Our first guess was that the third kind was all of it: yielding less, alone, changed
nothing. Withdrawing three times as fast left viewers under 99% in two runs of three.

## In a poor corner

Two of the explorer's seeds passed or failed with every unrelated change. In both, fast viewers come to relieve a queue, and a few stay queued for half a minute. A viewer
throws out votes that are four times what its own links imply, so one with poor parents believed none of them. Viewers still queued, summed over 32 runs:

| | 20 s after relief | 28 s after |
| --- | --- | --- |
| unanimous parents are believed while the viewer is queued (79800cf) | 143 | 23 |
| and a fifth parent; or leaning to the better votes | 185; 91 | 41; 18 |
| or parents changed every 3 s, not 6 (d992474) | 89 | 8 |
| that, after other changes | 144 | 16 |
| **and they are believed up to a roomy cover once it is let in** (b7365c0) | **17** | **0** |

The middle rows were mostly noise, as the fourth shows: we had been treating the symptom. A trace of one viewer showed it being let in, disbelieving its parents again, and going back to
the queue. Believing them without limit did as well, but then a boast that every parent repeats is believed.

## A layer that never left

`herd` with 150 viewers and an 8 Mbps origin now and then lost 0.08. The origin offers a layer only to children who aim for it, and at times none of its 16 did.

| a long-standing child of the origin counts as so many times as fast | 1 | 2 | 3 | **5** | 10 |
| --- | --- | --- | --- | --- | --- |
| the worst efficiency of 16 seeds | 0.839 | 0.864 | 0.873 | **0.904** | 0.906 |

A factor of 2 passed the test that had failed, and was no better over all seeds: one slow child as the only source is little better than none. We took 5 (36aaa22).
