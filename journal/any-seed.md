# Tests that hold on any seed

**Decided.** The core's tests must pass whatever `LAYERMESH_SEED` is (`make test-seeds`). Where one did not, we mended the system or took the luck
out of the test, and never widened a bound. A claim about a lottery is judged over many runs.

**Problem.** Ten tests failed on some of seeds 1 to 50. Four showed faults in the viewer. Figures are simulated, one run each
(`layermesh sim NAME --viewers 500`), on ab43908 with each mend added to those above it. The differences are noise, as far as one run can say.

| fault, and mend | `rtc-cup-final`: efficiency, join p99 | `rtc-overload` |
| --- | --- | --- |
| before | 0.830, 2.95 s | 0.734, 9.17 s |
| A starved viewer redialled parents that it had dropped for withholding manifests, and asked each in turn (cf09d11) | 0.831, 2.95 s | 0.732, 8.91 s |
| A Hello sent at exactly 1.5 s could not say "stranded" (af3e4e5) | 0.831, 2.95 s | 0.733, 9.15 s |
| A clock that was only just good enough played one segment and skipped 45. It must now be good for a minute (5e03c0e) | 0.831, 2.95 s | 0.733, 9.15 s |
| A viewer that believed no parent steered its tide by its own aim, and changed aim every few seconds (4e0d824) | 0.832, 3.75 s | 0.733, 9.15 s |

The first had options. These are 600 scripted runs in which every parent turns at once.

| | runs with a skip | most skips | runs that end with under half of the upload |
| --- | --- | --- | --- |
| before | 308 | 13 | 296 |
| no redialling | 31 | 6 | 330 |
| and trying contacts until one can be dialled | 13 | 3 | 556 |
| and asking next of whoever sent the last manifest | 13 | 3 | 172 |
| **the first and the third** | 31 | 6 | 112 |

**Tests that were wrong** relied on a viewer's lots (9fbb84f), on a jittery path being quick at least once (06a5f68), or on one noisy sample
(cec8946, e48d056, 0830cbe, eb9f420). Each replacement fails with its rule switched off.

**Wrong guesses.**

- *That children who say what they need would make the test of repeated requests fair.* It passed on 300 seeds, and also with the limit on repeats removed.
- *That one long run is as good as several.* Among phantoms, a tracker refers fewer real viewers after its first half minute.
- *That the last mend would calm a very small audience.* With `rtc-cup-final`'s classes and an origin of 3 Mbit/s, a lone viewer switches 3 to 21 times
  a minute before it and 5 to 24 after (six seeds). Two to ten viewers switch 14 to 37 times either way. That is not mended.

**Left.** `LAYERMESH_SEED=51` fails `TestAnUnknownLinkIsFoundAndNotFlooded`, with a queue of 1.005 s against 1. The system is at fault, in two runs of 5,000: the download's estimate grows untested, and a jam takes 1.5 s to see.
