# A place on trust, and a picture on evidence

**Decided.** A newcomer takes a place although the cover reads somewhat low, but starts only with room and the next base in hand. Until then it gives up bases that are late.
This replaces the special cases of [a sudden crowd](a-sudden-crowd.md) and [the last viewers](the-last-viewers.md), and the forecast and the test of a late mesh in [rushes and queues](rushes-and-queues.md).
The gate has 17 constants where it had 29, and playout 11 where it had 13. All figures are simulated, and from one run unless they say otherwise.

**Problem.** With 100,000 arriving at a cover of 1.45, up to 921 watchers lost the base. One guess, the cover, decided both who might fetch and who might play. It reads a third too low in a rush.
So newcomers [queued themselves](bugs/false-queue.md), and those who did not [began with nothing in hand](bugs/false-start.md), and were put out.

*The ramp* below is 10,000 of `rtc-tight`'s audience in 12 s, with an origin of 30 Mbps. *The real ramp* is 25,000 in 15 s, with 60 Mbps. *The crowd* is the first 72 s of `rtc-crowd`, which is really overfull.
"Short" is watchers who lost over one segment.

## What a newcomer can lose

Nothing, until it has a picture. So its mistakes can be made cheap for everyone, and the gate need not guess well.

1. **A place.** It overlooks a shortfall of up to 0.4 of what it brings, less in a late mesh, and for two delays. It queues only under a cover of 1.035.
2. **A picture.** That needs the whole cover, and 0.15 of the delay in hand, or twice that after a queue or with few parents. In a mesh that is not roomy this is never waived.
3. **Late bases.** At 0.7 of the delay it gives up one of which over a quarter is on offer and yet to come, and then begins afresh with the young ones. So the later a mesh, the less its newcomers take.
4. **A watcher** is pressed only under a cover of 1, and is otherwise queued only once it has skipped twice in a full mesh.

## Options

The ramp on seed 11, before [the founders had more contacts](bugs/rush-unmixed.md). Commit 147148a7 has the later switches and the tally.

| a newcomer | short | median wait, s | waits over 20 s |
| --- | --- | --- | --- |
| as it was | 40 | 9.8 | 910 |
| is never queued, and no safe start is waived (and few false limits on downloads) | 15 | 10.3 | 4 |
| that, and needs three whole bases (no false limits) | 2 | 15.9 | 2,504 |
| is on standby until its picture | 4 | 11.3 | 1,265 |
| that, and gives up at 0.65 | 1 | 14.8 | 1,789 |
| has a place, and gives up at 0.65 | 2 | 13.0 | 697 |
| the design, with a head start of 4.5 s | 7 | 12.5 | 11 |
| that, without counting inviters | 7 | 12.2 | 722 |
| the design with a head start of 2 s, and four contacts for the first 6,000 | 0 | 10.1 | 0 |
| the same with 0, 3 or 4.5 s | 0 | 8.9, 11.1, 12.8 | 1, 0, 0 |

**Evidence alone fails**, as it did for [places](places.md). A mesh that is catching up leaves nothing for standby, so the slowest uplinks wait until the rush is over.
**An open gate protects watchers well.** At a lateness of 0.66, hardly any skipped. The harm had come from false starts, and from the gate itself.
**The contacts gain most.** With the old gate they took the ramp to none short, but left 99 waiting over 20 s. Without them, this design leaves 2 short in the real ramp, and 1,246 waiting.

| each part by itself | result |
| --- | --- |
| Beginning afresh after a base is given up | The ramp's waits over 20 s fell from 413 to 241. A newcomer had been late with each base in turn. |
| [No false limits on downloads](bugs/false-narrow.md) | In `tight-mesh/cover-1.5`, on 8 seeds, the longest wait fell from 29 to 19 s, and those short from 0.8 to 0.1. |
| Lateness raises the cover that a picture needs | In `crowd/falling-behind`, on 4 seeds, 43 short fell to 4. It was deleted, and put back. |
| The doubt shrinks with lateness; pressure begins at 0.6, not 0.55 | In the crowd, on 2 seeds, 174 short fell to 46, and then to 3. A newcomer that goes by its latest reading made that 0. |
| Three seconds to try, not 1.5 | A first picture in a calm, deep, tight mesh took 4.1 s, and not 7.2. |

## What failed

- **A long head start.** Whoever escapes it is an island: those around it only pass seeds on, and the block that it lacks is nowhere. A head start that ended as the cover rose left 17 to 36 short.
- **A head start under a cover of 1.12.** A calm mesh reads that low for a moment, and half of its newcomers then waited 8 s.
- **Counting inviters in any mesh.** `calm/cup-final` fell from 0.844 to 0.828, on 8 seeds.
- **Pressure in proportion to the shortfall.** `exodus/all-alike` put out 32 in place of 19. The old formula is back, without two of its terms.
- **The forecast of a falling cover** took the crowd's efficiency from 0.52 to 0.46, and the other scenarios did as well without it. The rules for takers after an outage were not missed in `restart`.
