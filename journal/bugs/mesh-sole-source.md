# mesh-sole-source: viewers stayed at the base long after the origin's line had returned

**Found** by a review of the baseline's history. In `origin-line/takers`, efficiency fell from 0.378 to 0.315 at f686acc8 and the commit before it.

**Cause.** A viewer that only the origin feeds takes the origin's jam for a narrow download of its own. It believes that limit for 15 s, and since then remembers it for 15 more.

| 24 fresh seeds | efficiency | switches a minute |
| --- | --- | --- |
| release 0.5 | 0.315 | 4.5 |
| no such memory with a sole source | 0.331 | 5.0 |
| **forget the limit once that source states 1.6 times the upload that it had** | 0.389 | 7.1 |
| both | 0.399 | 7.1 |

The memory protects downloads that really are narrow, and giving it up adds little, so it stays.

**Cost.** Quality changes as often as it did before the loss. The second dip finds viewers on more layers: of 72 runs, 5 left somebody short, where 3 had.
An origin that never notices its jam states no less, and its viewers recover as slowly as before.

**Test:** `TestALimitIsForgottenWhenASoleSourceRegainsItsLine`.
