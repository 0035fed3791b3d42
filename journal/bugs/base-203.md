# base-203: a tight mesh collapsed at a delay of 2 s

**Found by** an independent test of the base, on real processes.

**How it showed.** At a cover of 1.5 and with no fault, fifty viewers missed 21 to 44% of the base.

**Cause.** A quarter of the upload stood idle. Adverts waited 200 ms or more for a ride at each hop, and a tight mesh made no standing requests. Late blocks then outranked young ones, so the next segment was late too.

**Fix.** At a delay of 4 s or less, an idle uplink advertises a block at once, and any viewer with a place makes standing requests. Young blocks come first for at least 1.2 s.

These are simulated, on the two or three seeds that were tuned on.

| change | base on time |
| --- | --- |
| none | 0.67 |
| prompt adverts | 0.78 |
| standing requests | 0.80 |
| both | 0.89 to 0.95 |
| both, and young blocks first for 1.2 s | 0.98 |
| not kept: blocks of two packets | 0.89 alone, but 0.69 with both |
| not kept: a second request open with each parent | 0.58 |
| not kept: both, and giving up a base that the supply cannot finish | 0.97 |

**Test.** `TestSimulatedTightMeshAtADelayOfTwoSecondsDoesNotCollapse`.

**Open.** That is still short of 99%. `TestSimulatedTightMeshAtADelayOfTwoSecondsMissesNoBase` is expected to fail.
