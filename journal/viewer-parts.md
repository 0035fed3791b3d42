# The viewer as parts

**Decided.** `Peer` only coordinates. Each part is a package that owns its state, and the parts that act are handed what the others decided as plain
values. A reader can then change one part knowing only its inputs, and a test can build it without a viewer around it.

**Problem.** The viewer had grown by a rule for each failing seed, all of them methods of one type over state that any file could write.

| | release 0.1 (b67ec26) | before (3928d2c) | after |
| --- | --- | --- | --- |
| methods of `Peer` | 159 | 128 | 32 |
| most methods of any type outside the lab | 159 | 128 | 37 |
| files in the largest cycle of references | 23 of 25 | 18 of 31 | 3 of 44: the coordinator's own |
| assignments to a field that another file declares | 148 | 119 | 63 |
| those that write another part's state | not told apart | not told apart | 0, by a test |
| constants in the core, with the names of states | 370 | 452 | 469 |
| lines of the viewer, without tests | 3,928 | 4,857 | 5,809 |
| of 50 other seeds, those on which a test of the core fails | 7 of 12 | 43 | [0](any-seed.md) |

The 63 fill in values, such as a `Want` or the `Stats`, or are a type's own methods in a second file. **The viewer is longer, and has no fewer constants.**
Interfaces and their comments cost a thousand lines, of which [deleting rules](rule-ablation.md) won back about 120. A constant with several meanings, as `trial` had, became several.

## Options

| | verdict |
| --- | --- |
| Several types in the one package | Nothing but habit would keep them apart. Used only inside `neighbours` and `fetch`, where a test does |
| Packages that point at each other's getters | `fetch` would have needed 13 others to be built, and `playout`, `quality` and `admission` each need the next. Not built |
| **Packages, with decisions passed as values** | `fetch` and `neighbours` know nothing of the tide, admission or playout. It costs `views.go`, 110 lines |
| One state machine for admission and playout together | Being let in and having a picture change separately, so it would be their product. `admission.State` stays a part's own, and `status.Reason` is the viewer's |

## How it was checked

One small change of behaviour came first, in 289e04c: a choked uplink is relieved on the next tick, and not from inside the detector. That broke the only real cycle.
After it, the move (bd53017) left the records of 14 simulations the same byte for byte, on both wires, with liars, choked links and two published schedulers among them.
The simulator took 20.5 and 25.2 s against 20.8 and 24.6 before for `cup-final`, and 23.2 and 28.4 against 23.8 and 28.3 for `rtc-cup-final`: CPU time at 200 viewers, side by side on a busy machine.

## A newcomer's trial

A model that had not seen the code changed the rule for admission, and how the download's estimate grows back. Each touched one file and its test, found from the architecture's table.

| they stumbled on | mended |
| --- | --- |
| Admission's comments left out that the chance of entry goes by what a viewer brings, and which gap is the hysteresis. One condition for shedding was in the coordinator | The comments, and the condition is the gate's |
| The download's estimator was inside `Arrived`, and counted seconds in floats | It is `estimate`, in durations |
| The pacer's first guess was also its test of being measured | Two constants |
| The views had seven interchangeable nouns, and one fact had two names | Each is named for its part: `forFetch`, `forPlayout` |
| The glossary lacked room, haste and deference | Added |
| `Receive` dispatched twice inside one condition | Two steps |
| Upload and download are estimated in different folders | Left, since the origin shares the pacer. Each is in the table |
