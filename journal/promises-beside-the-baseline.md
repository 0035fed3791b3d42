# The promise stands beside the baseline

**Decided.** Each saved scenario holds the promise of the base, or names the known issue by which it fails. A baseline is not saved over a loss that [the list](losses-in-the-baseline.md) does not name.
A mark whose bug has gone fails. This adds to [judging by causes](judging-by-causes.md).

**Problem.** The baseline asked only for "no worse", and anyone could save it. Release 0.5 saved it over `restart/newcomers`, which went from 1 failure in 16 to 7, and over two losses in `origin-line`.
Of the 46 scenarios that broke the promise on some seed, 23 named no bug. An expected failure that went away only logged a line. Seventeen of the explorer's draws were held only to safety.

## Two times to judge

Any change to the core deals every run's luck afresh. So the rules differ by who bears a false alarm.

| | when the baseline is saved | in the tests |
| --- | --- | --- |
| A false alarm costs | one line in the journal | a refused change |
| An unmarked scenario | may not fail once | may not fail beyond a chance of 2% a run. Any failure doubles its seeds, up to 96 |
| A marked one | must fail at least once in 96 runs | may not go from mostly failing to never, beyond chance |
| A loss | must be named if luck would do as badly 1 time in 500; for `failed`, 1 in 33, or any rise from none | as before |

A test also reads the saved file, so the first two rules hold for a baseline that was edited by hand. For `restart/newcomers`, 1 in 16 against 7 has a chance of 0.02, so it would have had to be named.

| option | why not |
| --- | --- |
| No failure at all in the tests | With 70 unmarked scenarios and 3 seeds of each, a true rate of 0.5% would refuse two changes in three. |
| Use the guard's bar when saving | It is 1 in two million for a scenario. It let `restart/newcomers` by. |
| Excuse any scenario that shows some known issue | Several show a bug of quality, and hold the base. They would have lost their promise. |
| Drop a mark after one clean set of seeds | A scenario that fails 1 run in 20 would lose and regain it at every other save. |

## By chance

A run is determined by its commit, so the tests give a commit the same verdict every time, on any load. A change that only deals new luck is refused by the two new rules with a chance of at most 1 in 5,000,
beside the 1 in 500 of the old one. We left that bar alone, since the guard already catches some real losses only narrowly.

A rare violation still fails whichever change draws it. That is a real bug, and must be mended.

## Expected failures

A marked test that passes is run again on other seeds, and fails if it passes twelve times. One that shows its bug in half of its runs does so by luck once in 4,000.
A test that is held to a rate fails if its whole record of seeds shows none, beyond chance, which only `make test-rates` runs.

## The explorer's draws

The seventeen are now scenarios of the cause `mixed`, on twelve seeds each, of which the first is the one that once failed. They are held to safety, to the baseline and to the promise, like any other.

## What it cannot see

- A scenario that is marked may fail more often, a little at each save, with no step beyond luck.
- Between saves, an unmarked one is caught only if a failure shows in its first two to four seeds.
- An edited scenario is compared with nothing, though it must still hold the promise or name its bug.
