# Losses in the baseline

`scripts/compare --save baseline` saves a loss only if it is named here, in the words that the refusal prints. Say what it buys, or what shows that it is luck.
[The rules](promises-beside-the-baseline.md) say what counts.

## Release 0.6

- `origin-line/takers`: switches from 4.696 to 7.707. Viewers now climb back when the line does, which took efficiency from 0.316 to 0.414. See [the bug](bugs/mesh-sole-source.md).
- `short-delay`: lost_% from 0.773 to 0.947, and a little more missed and skipped in all. A base that a browser would show only in part is now a skip. See [the bug](bugs/half-segment.md).
- `nats/fast-but-strict`: lost_% from 28.5 to 30, within chance. Viewers in a poor corner keep more parents, so `nats/turned-away` fails less often. See [the bug](bugs/few-parents.md).
- `tight-mesh`, `crowd`, `rush`, `stalls/tight`, `restart/tight` and the tight scenarios of `short-delay`: a later first picture, more who wait over 10 s, and less efficiency where the mesh is overfull. A newcomer starts only when it can go on, so `tight-mesh` loses 1.8% of the base after a picture, where it lost 6.3%. See [the design](a-place-before-a-picture.md#results-and-costs).
