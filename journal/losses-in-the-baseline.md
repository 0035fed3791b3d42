# Losses in the baseline

`scripts/compare --save baseline` saves a loss only if it is named here, in the words that the refusal prints. Say what it buys, or what shows that it is luck.
[The rules](promises-beside-the-baseline.md) say what counts.

## Release 0.6

- `origin-line/takers`: switches from 4.696 to 7.707. Viewers now climb back when the line does, which took efficiency from 0.316 to 0.414. See [the bug](bugs/mesh-sole-source.md).
- `short-delay`: lost_% from 0.773 to 0.947, and a little more missed and skipped in all. A base that a browser would show only in part is now a skip. See [the bug](bugs/half-segment.md).
