# Mending the base, cause by cause

**Decided.** Four loops were traced, and each was mended where it began:

- A broken lane is mended at its top. The origin leaves a stripe with a root that has a tree, a tree may take a leaf's place, and repairs have no budget.
- At a short delay, a newcomer asks on standby for blocks that it could not pass on in time.
- An uplink that acknowledgements have filled counts as choked, and keeps fewer parents.
- A late mesh puts out no more viewers than its cover lacks.

[Where the targets stand](runs/the-base.md) has the figures on fresh seeds, and why each remaining miss is one. All figures here are simulated.

## Lanes under faults

**Problem.** With 24 real viewers at a delay of 2.2 s, [lanes](the-race-for-the-base.md) missed segments after a freeze or a kill. `short-delay/parents-lost` shows that, with 3.2 misses a run.
In `rtc-tight-two-seconds`, most of the scored misses came in bursts that reached half of the audience. Each skip was printed with its missing blocks, their holders and their carriers.

| what the trace showed | mend |
| --- | --- |
| Two seconds before the worst burst, the origin had moved a stripe from a root that reached over 255 viewers to a newcomer with a luckier lot. | A root's claim grows with the square of its reach. |
| An orphan may hang only from a parent that has the stripe as early as it did, and those are always full. | It may have a leaf's lane, and may go one hop later if that parent holds a block which it lacks. |
| A repair was paid for out of ungranted upload. In a small mesh all of that is the origin's, so requests were refused until they were due. | The budget is gone. Full parents are asked last, and the origin grants more. |
| A leaf's block waited behind eight segments of everyone else's. | Four. |
| A seventh of the audience took a second layer, on an upload that idle uplinks overrate by 9%. | Nobody on lanes does until the mesh is roomy. |

Twenty candidates were each turned on at random in 1,232 runs, so every row is what that change gains by itself. The figure is the change in the mean of ln(1 + misses).
*Breaks* has 250 tight viewers at 2 s, who lose their fastest twice, 3% at once, and then 4% for 3 s.

| change | breaks (±0.11) | `parents-lost` (±0.04) | `two-seconds-tight` (±0.06) | kept |
| --- | --- | --- | --- | --- |
| A tree takes a leaf's place | −0.38 | −0.09 | +0.02 | yes |
| A larger budget for repairs | −0.38 | −0.20 | −0.04 | then none at all: −0.25 and −0.14 more |
| No second layer until the mesh is roomy | −0.34 | −0.25 | −0.11 | yes. It costs `parents-lost` 0.027 of efficiency, and the others 0.006 at most |
| A lead of four segments | −0.27 | −0.05 | +0.10 | yes. With 2.5, the last is +0.47 |
| Full parents are asked last | −0.26 | +0.03 | 0 | yes |
| The origin grants 0.62 of its upload | −0.24 | −0.13 | −0.09 | yes |
| An orphan may go one hop later | −0.22 | −0.03 | −0.04 | yes |
| Routes are reviewed twice a second | −0.18 | +0.06 | −0.12 | yes |
| A block in its carrier's queue is left there longer | −0.08 | +0.08 | −0.29 | yes |
| Roots are kept | −0.07 | −0.04 | +0.08 | yes. These audiences are too small to show it |
| A busy parent sends lone adverts too | +0.46 | +0.01 | +0.28 | the opposite: a parent with lanes sends a third as many, for −0.55 and −0.10 |
| Parents grant 0.87 of their upload, for slack | +0.60 | +0.01 | +0.06 | no |
| A silent carrier is given up after 450 ms | +0.06 | −0.03 | −0.13 | no |
| The origin hears of blocks that are late on lanes | +0.07 | −0.07 | −0.07 | no |
| A trickle of video cannot show a full download | −0.16 | 0 | −0.09 | no. A sixth of a rush takes its download for narrow, but that costs little |

Together they took *breaks* from 1,058 misses a run to 135, and `parents-lost` from 3.2 to 0.1. Commit 4e22bbb0 has the trial's switches.

**Wrong guesses.** The first was that a dead parent is noticed too late. What mattered was where the orphan could go. The second was that slack helps: lanes that are not granted become plain requests, which cost more.
Letting a leaf's block jump the queue once it was old made eight times the misses.

**What it costs.** A child's reach is its own word, so a liar that has stayed for 4 s can now take other children's lanes, up to its share.

## While the mesh grows

In an opening rush the uplinks are a third to a half idle, and yet watchers skip. Newcomers that had a place, and no picture, asked at full priority for blocks that they would not finish in time.
They now ask on standby from 0.35 of the delay. With 150 tight viewers in 12 s, that took the skips from 894 a run to 507, and the wait for a picture from 13.7 to 11.3 s (eight seeds).
Asking on standby at any age, dropping late segments, waiting for every lane before a first picture, and trusting a new parent with more lanes each did no better.

## A fallen uplink

In `rtc-uplink-falls`, a viewer whose uplink fell to 44 kbit/s was taken for choked only after 11 s. It sent no video by then, but acknowledging sixteen parents' adverts and keepalives takes some 25 kbit/s.
Some requests still got through, and any later answer acquitted the uplink. Now only a prompt answer does.

| 60 viewers, of whom 15 fall to a tenth; twelve seeds | runs with a miss | misses a run |
| --- | --- | --- |
| as it was | 8 | 2.4 |
| only a prompt answer acquits | 2 | 0.3 |
| and one parent for each 8 kbit/s, and fewer lone adverts | 0 to 2 | 0 to 0.2 |

Liars are good witnesses to this. When any parent that had sent one block counted, decoys cost newcomers their pictures in 11 runs of 30, so it takes sixteen.
Shedding parents while the uplink is thought to be choked let those that withhold manifests cut a viewer off, so that waits. Limiting the layers by the estimate cost 0.03 of efficiency after a mere stall.

## An exodus

When the four fast viewers of `exodus/all-alike` vanished, the cover fell to 0.8. Lateness rose everywhere together, and put out 44 of 50 within two seconds. The cover then read 1.8, so they all came back, and that repeated every ten seconds.

| segments lost a run, on four to eight seeds | `all-alike` | `fast-tenth` | `fast-tenth-of-less` |
| --- | --- | --- | --- |
| as it was | 798 | 452 | 490 |
| no more go than half of the shortfall | 415 | 318 | 250 |
| **the same, but for those who are nearly out** | 506 | 294 | 343 |

The second row lost less, but four times as many of its losses were skips by viewers who had been told that they had a place. Spreading the returns gained a tenth by itself, and nothing beside this. So did sparing a queued viewer its handshakes.

## What could be deleted

Fifteen parts of lanes were turned off at random in 205 runs. The knee in a stripe's cost, the hold-down after a move, and a parent's backlog in its ages did nothing, and are gone with the budget for repairs.
The toll on a full parent (+1.09 without it), swaps (+0.69), homes, the early request of an idle parent, and counting grants as a place all earn their keep.

Lanes and standing requests are still two mechanisms, since each loses where the other is used: [the race](the-race-for-the-base.md#lanes-for-every-layer) has the figures.
No judge of congestion was removed. The fallen uplink was mended within one of them.
