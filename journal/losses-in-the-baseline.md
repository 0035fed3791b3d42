# Losses in the baseline

`scripts/compare --save baseline` saves a loss only if it is named here, in the words that the refusal prints. Say what it buys, or what shows that it is luck.
[The rules](promises-beside-the-baseline.md) say what counts.

## Release 0.6

- `origin-line/takers`: switches from 4.696 to 7.707. Viewers now climb back when the line does, which took efficiency from 0.316 to 0.414. See [the bug](bugs/mesh-sole-source.md).
