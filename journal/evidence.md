# Play and skip on evidence

**Decided.** A viewer plays only at a moment that is right wherever within its bounds the origin's time lies. It says `off_air` only on fresh word
that nothing is being made, and skips only what it knows was made, but for up to a minute while its own link is congested. Otherwise it says `queued`, with the reason.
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
| The same, and 3 s on trust if something has just been held up (be31f7d) | Loses 3 s at most, but one throttled link breaks promise 2 |
| **The same, and a minute on trust while the last sign was of congestion** | Loses a minute at most, and only if a congested link meets a pause of which no word gets through |
| The same, and on trust after any sudden silence | No late skip even at 0.5 to 2 kbps (0 of 6 on each wire), but a viewer whose link went down as a pause began lost 39 segments of it in a script. Tried in a working tree |

### Congestion is not silence

We first expected a throttled viewer to go on hearing its parents, late. It heard nothing for up to 21 s: one block takes seconds to arrive, and by then it had hung up on the sender.
So a viewer that has had a picture, and hears from no parent or tracker, now keeps its parents for a delay and a segment. And a sign of congestion, which is a late frame or a request held up, stands until
a request is answered promptly, or prompt parents have nothing new (`peer/congestion`). An offer counts once two parents have made it, so one liar among others cannot prolong the trust.
A limit of 30 s was too short: after a cut of 30 s on the WebRTC wire, one viewer had no word for 18 s more.

Simulated runs with a skip reported over 1 s late, by the judge. They are `layermesh sim scenarios/extra/trickle.toml --seed N`, from 1 up, with the event changed as each row says:
40 viewers, of whom 30% are hit for 30 s. Where there are two figures, the second is for the WebRTC wire, which release 0.1's lab did not have.

| | release 0.1 (b67ec26), of 6 | 3 s on trust (39a0cc4), of 6 | **now**, of 12 |
| --- | --- | --- | --- |
| download cut to 50 to 200 kbps | 1 | 0; 4 | 0; 0 |
| download cut to 15 to 60 kbps | 0 | 5; 6 | 0; 0 |
| download cut to 5 to 20 kbps | 0 | 6; 6 | 0; 0 |
| download cut to 0.5 to 2 kbps | 0 | 6; 6 | **12; 12** |
| upload cut to 3 to 9 kbps | 0 | 0; 6 | 0; 0 |
| upload cut to 1 to 3 kbps | 0 | 6; 6 | 0; 0 |
| upload cut to 0.1 to 0.3 kbps | 0 | 6; 6 | 0; 0 |
| download cut to 5 to 20 kbps, and upload to 1 to 3 | 0 | 6; 6 | 0; 0 |
| a partition, or a freeze | 0 | 0; 0 | 0; 0 |
| one viewer cut off alone | 0 | 0 | 0 |
| delay of 2 s, segments of 250 ms: download cut to 15 to 60 kbps | 0 | 6; 6 | 0; **2** |
| the same: upload cut to 1 to 3 kbps | 0 | 6; 6 | 0; 0 |
| for 120 s: download cut to 15 to 60 kbps | 1 | not run | 0; 0 |
| for 120 s: upload cut to 1 to 3 kbps | 6 | not run | **12; 12** |

On the WebRTC wire, the rows with 5 kbps down are at the limit given below: drafts of this change had 1 to 3 late runs of 12 there, and one with the download cut for 120 s.
A viewer that is cut off or frozen reports its skips when it has word again. It owes none sooner, so that is no violation.

Uplinks choked to 9 to 18 kbps just after an outage, which is b67ec26's `layermesh explore --seed 292` under other seeds, had a violation in 0 of 400 runs at b67ec26,
5 of 200 with no trust at all, and 0 of 200 now.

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

The bold figures in the table are violations.

- **A download too slow for one block in a delay**, which is about 5 kbps at a delay of 8 s and 20 kbps at 2 s, delivers just what a dead link does: nothing. Such a viewer says `queued` and
  reports its skips late, where release 0.1 was on time. We kept that rather than lose video whenever a dead link meets a pause. The transport could tell the two apart, if it told the core of packets as they arrive.
  The same goes for a viewer whose only parent is the origin, which it gives up after 1.3 s so as to be back as soon as the origin is.
- **A congested viewer with no word for over a minute** stops skipping until it has some.
