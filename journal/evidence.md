# Play and skip on evidence

**Decided.** A viewer plays only at a moment that is right wherever within its bounds the origin's time lies. It says `off_air` only on fresh word
that nothing is being made, and skips only what it knows was made, but for 3 s if its own link is congested. Otherwise it says `queued`, with the reason.
Each guess that this replaces was wrong on some path, and a viewer that waits and says why has lost nothing that it could have been sure of.

**Problem.** [The earlier design](off-air.md) guessed twice. With bounds wider than a segment it took the path to be even, and 10 of 500 scripted
viewers played late. With no tracker it took a parent's echo for a pause, and silence for a broadcast going on: the first gave a false `off_air`, and the
second threw away up to 30 s of what followed a pause. Both took a rule for each failing case: five beliefs, probes, and the noticing of freezes and deafness.

## The time

Right moments lie from a segment before the due time to 100 ms after. Bounds that are a segment and 50 ms apart, or closer, leave one, with 30 ms for a late timer.
That is more than the old rule trusted, which was 0.9 of a segment and 50 ms, because drift is now counted as it accrues and needs no margin. Answers that
are overtaken count too, so a quick way there and a quick way back need not come in the same round trip.

The price: nobody in `scenarios/extra/far.toml`, whose round trips are two to four segments long, has a picture now. All had one, by a guess that was right
only because its paths are even. And with segments of 1 s, a viewer that no tracker answers for about 80 minutes stops, by arithmetic, until one does.

## Pauses

A viewer that hears nothing cannot be right both ways. If the broadcast goes on, it owes a skip as each segment falls due. If the feed has paused, the same skip
throws away a segment yet to be made, which will keep that number. So the choice is which mistake to make, and how often.

| option | verdict |
| --- | --- |
| Let numbers follow the clock, or fill a pause with empty segments | Every skip is right, but the encoder sees a gap, against promise 4. Not built |
| Skip on the timetable, and take skips back | Hands the player a number twice, against promise 2. Not built |
| Skip on the timetable unless there is word of a pause (b67ec26) | Loses up to 30 s |
| Skip only on evidence (`mostPresumed` = 0) | Loses nothing, but word can be seconds in a choked uplink |
| **The same, and 3 s on trust if the viewer's own link is congested** | Loses 3 s at most, and only then |

Simulated runs with a violation, each a skip reported over 1 s late. The first row is the scenario of `layermesh explore --seed 292`, under other seeds. The others are 40 viewers
with 1 to 3 Mbps up and 5 to 20 down, of whom 30% are throttled for 30 s, under seeds 1 to 6.

| | b67ec26 | only on evidence | **and 3 s on trust** |
| --- | --- | --- | --- |
| uplinks choked to 9 to 18 kbps just after an outage | 0 of 400 | 5 of 200 | **1 of 400** as first written; 0 of 400 at be31f7d, by luck as far as we know |
| download cut to 50 to 200 kbps | 0 of 6 | 1 of 6 | 0 of 6 |
| download cut to 15 to 60 kbps | 0 of 6 | 6 of 6 | **6 of 6** |
| download cut to 5 to 20 kbps | 0 of 6 | 6 of 6 | **6 of 6** |
| upload cut to 3 to 9 kbps | 0 of 6 | 0 of 6 | 0 of 6 |
| upload cut to 1 to 3 kbps | 0 of 6 | 6 of 6 | **6 of 6** |

**Word must reach everyone.** A tracker cannot answer a large audience once in each delay, so most of it would say that it had no signal all through halftime.
The origin therefore signs a notice of a pause, which each viewer passes to its children once. While those come, a viewer with parents does not say Hello at all.
We had [turned that down](off-air.md) because a dead origin signs nothing, and everyone would then have skipped. That no longer follows. A notice speaks only of its own time, so it
needs no rule against replay.

## Checks

- `layermesh explore --seeds 1000`, at 3217479: no violation, and one failure, seed 441, in which a viewer misses 2 of 96 segments. It is clean at b67ec26. Its scenario under
  seeds 1 to 24 has a viewer under 99% twice at b67ec26, and once at be31f7d.
- `layermesh sim --viewers 500 --seed 7` of `rough`, `base-only`, `overload`, `hostile` and `fast-exodus`: efficiency moved by 0.0013 at most, with nobody under 99%.
- `make audit`, on real processes, failed the first time: a newcomer in a pause was `queued` for a second, because a restarted origin's tracker names no segment. A newcomer
  now has 4 s to find out (be31f7d), and it holds.

## What is left

The bold figures are worse than before. Those viewers are connected, but no word reaches them for over a delay and 4 s. They say `queued`, and report their skips
when it does. Trusting for longer would mend that, and would cost as much again after a pause. We took a late report, which loses nothing, over lost video.
