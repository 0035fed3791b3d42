# The harder target at full size

## The questions

1. With 300,000 viewers three seconds behind live, is the mesh limited by its depth or by full uplinks? Stand-ins of 1,500 to 8,000 viewers can be made to show either, and quicker first hops gain 0.07 in the one and nothing in the other.
2. What do the changes that gain at a small size gain there?

One run of `rtc-extra-time` needs 32 cores and over 42 GB to itself for half an hour. So these ran, one after another, on one borrowed machine of that size.

## The runs

All are simulated, on seed 9101, once each. Each commit has the tracer, which is in the history and not in the code:

    go run ./cmd/hops -seed 9101 -cores 32 -trace -every 59 scenarios/rtc-extra-time.toml

| | before | the trial of quicker hops | **as released** | with faster roots | target |
| --- | --- | --- | --- | --- | --- |
| commit | 65a0144f | 6f47f377 | 1e7e445f | 655adafc | |
| efficiency | 0.717 | 0.780 | **0.762** | 0.769 | 0.83, of a possible 0.89 |
| in the worst 10 s | 0.617 | 0.683 | **0.642** | 0.677 | 0.75 |
| changes of quality a minute | 21.6 | 4.1 | **6.6** | 3.8 | 2 |
| under 99% of the base | 238 | 363 | **314** | 296 | 0 |
| put out | 172 | 204 | 213 | 192 | |
| the longest wait, s | 18 | 28 | 30 | 24 | |
| duplicates; unfinished layers, % of what was played | 1.6; 4.5 | 0.8; 0.9 | 0.5; 1.6 | 0.4; 1.0 | |
| busy, while scored: fibre, cable, DSL, mobile | .97 .92 .82 .71 | 1.00 .96 .90 .67 | .99 .94 .83 .71 | .99 .95 .83 .71 | |
| messages a viewer-second | 158 | 169 | 166 | 166 | |

- *The trial* has `HOPS=tell,slots=2,leaf=0,believed=4,fullUse=0.95,lead=1.5`. It has no gate, so it costs shallow meshes up to 0.07, and it allows whoever claims to be fast three fair shares.
- *As released* has [patient requests](../patient-requests.md), and [the trim and gated hops](../a-load-that-holds-still.md).
- *Faster roots* adds a145af7f: the origin believes uploads of four copies, and the load allows for a falling supply. It was not kept. `hostile` at 3 s fell from 0.803 to 0.762 over nine seeds, with a standard error of 0.035.

**Both targets are missed, and efficiency clearly.** One seed proves little: the old code scored 0.741 and 12.8 on another.
**The base may have paid.** All three designs left more viewers under 99% than the old code, and had longer waits, though that other seed left 337. This was not traced.

## Where the time goes

| seconds until | limit | before: half, 90%, 99%, the last | as released |
| --- | --- | --- | --- |
| a newcomer has a picture | | 1.99, 3.71, 6.74, 18.4 | 2.04, 3.84, 6.83, 30.0 |
| a segment is saved and announced | a round trip | 0.05, 0.05, 0.05, 0.45 | the same |
| the median segment's base is whole | 0.27 | 1.27, 1.51, 1.91, 2.88 | 1.09, 1.34, 1.79, 2.89 |
| all of it that is played is whole | | 2.36, 2.62, 2.80, 2.89 | 2.15, 2.38, 2.63, 2.89 |
| a request is answered | 0.07 | 0.12, 0.29, 0.47, 1.06 | 0.13, 0.36, 0.71, 1.76 |

The base's limit is the time in which one block by itself could reach 99% on standing requests. On plain ones it is 0.55 s.

| mean ms on an upper block's path | hops | origin | advert | round | failed requests | request's flight | queue | sending | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 8.1 | 259 | 482 | 87 | 41 | 229 | 180 | 479 | 1,757 |
| the trial | 7.8 | 241 | 268 | 70 | 126 | 140 | 178 | 477 | 1,500 |

| mean age in ms when so many hold it | 1 | 16 | 1,024 | 16,384 | 131,072 | doubling, from 16 to 16,384 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 167 | 627 | 1,119 | 1,443 | 1,857 | 82 |
| the trial | 168 | 438 | 733 | 1,018 | 1,709 | 58 |

The first rows trace one segment, after the rush, and the trial's three. The other two runs were stopped before their hops had been added up, to free the machine.

| share of the uplinks' time, as released, over whole stays | video | messages | headers and acknowledgements | idle |
| --- | --- | --- | --- | --- |
| fibre | 0.81 | 0.01 | 0.11 | 0.07 |
| cable | 0.78 | 0.01 | 0.14 | 0.06 |
| DSL | 0.64 | 0.02 | 0.18 | 0.16 |
| mobile | 0.42 | 0.03 | 0.29 | 0.26 |

**Why the last were last.** Viewers under 10 s old were 7% of all, and 59% of the last hundredth to have a base. Phones that share nothing were 27%, and 75%.

## What stands in the way

1. **Slow uplinks get blocks too late to pass them on.** Before the rush, DSL is 0.93 busy and mobile 0.82. After it they are about 0.78 and 0.63, while fibre stays at 0.99. In the trial, the last half of a block's copies came 21% from DSL and 2% from mobile. We put that at 0.05 of efficiency.
2. **The supply is known late.** At 102 s viewers took it for 2,390 kbit/s, and at 130 s for 1,825, though the rush had ended at 115 s.
3. **The seconds after the leader's loss.** From 102 to 106 s, 12 to 16% as much as was played went on unfinished layers. With faster roots and the falling supply allowed for, that was 3 to 6%. The two were not run apart.
4. **Small messages.** Even 1,500 viewers reach only 0.827, and [a request for each block](../patient-requests.md#where-the-uplinks-went) costs 0.02.
5. **Changes of aim alone** come to about 1.8 a minute in this rush.

So the answer to the first question is both: fast uplinks are full, and depth idles the slow ones.

## What the changes cost elsewhere

Release 0.5 and bcda91f9 in turn, by `layermesh sim NAME --viewers 1500`, on seeds 9301 to 9303. No run had a violation, or a viewer under 99% or put out.

| | efficiency: 0.5 | now | changes a minute: 0.5 | now |
| --- | --- | --- | --- | --- |
| `rtc-cup-final` | 0.842, 0.842, 0.845 | 0.845, 0.844, 0.847 | 0.2, 0.3, 0.2 | 0.2, 0.3, 0.2 |
| `rtc-tight` | 0.709, 0.707, 0.710 | 0.707, 0.712, 0.708 | 5.2, 4.1, 4.4 | 5.3, 4.6, 4.5 |
| `rtc-three-seconds` | 0.830, 0.827, 0.827 | 0.833, 0.830, 0.832 | 0.5, 0.4, 0.5 | 0.8, 0.8, 0.7 |
| `hostile` | 0.856, 0.860, 0.859 | 0.858, 0.863, 0.859 | 0.2, 0.2, 0.2 | 0.2, 0.1, 0.2 |
| `rtc-extra-time` | 0.819, 0.820, 0.812 | 0.829, 0.826, 0.825 | 5.6, 4.4, 5.7 | 2.7, 2.6, 2.6 |
| the CPU of all five, s | 2,363, 2,034, 1,847 | 1,975, 1,778, 1,755 | | |

Only the last pair had no time stolen, and it shows 5% less CPU. At full size, a run with the tracer took 34 minutes before [the simulator's changes](../a-viewers-cpu.md), and 15 to 17 after.

## A mistake

A first run of the old code was killed for lack of memory in its last second, because we had started the next one beside it. It was repeated on the quicker simulator, with the same figures every 2 s.
