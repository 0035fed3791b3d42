# A mesh that is behind drops its backlog

**Decided.** Where the mesh has no room, a newcomer gives up what was made before it came, if its parents are behind with that too. After a long outage, everyone leaves any segment that has less time than the mesh has lately needed.
A block's first second goes ahead of older blocks. A refused request for a common block of the base gains priority. All figures are simulated, unless they say otherwise, and on seeds that were tuned on.

**Problem.** At a cover of 1.5 the audience can send 1.15 to 1.2 bases a second. A debt of three segments therefore takes 15 to 20 s to repay, and until then each segment is only just in time.
In `rtc-tight-outage` the mesh tried two segments that it could not finish, which took the upload of the next two, and so on: five were missed by most viewers. In `rtc-rush` everyone began up to 8 s in debt, took a picture, and lost it.

A late mesh also wastes upload. In the rush, 20 to 30% of it stood idle while viewers skipped. Segments that were 3 s old had reached 3% of the audience, where a mesh on time has given them to 95%.
Their only holders were the origin's children, who also have the old blocks first, and were busy sending those.

## After an outage

A segment was left if under 0.35 of the delay remained. That is now 1.6 times the lateness that parents reported before the outage, up to 0.6.

| `rtc-tight-outage`, 200 viewers; three or four seeds | under 99% | told that they were queued |
| --- | --- | --- |
| left under 0.35 of the delay | 185 | 197 |
| under 0.45 | 149 | 182 |
| under 0.52 | 17 | 49 |
| **under 1.6 times the lateness** | 8 | 31 |
| that, and no search for parents or children while catching up | 7 | 26 |

The errors are not alike: one segment too few costs that segment, and one too many costs five. But after the shorter outage of `restart/tight`, the same rule left a segment that nearly all had been getting.
So it applies only if the oldest segment is lost by the old rule, when there is a gap in the picture anyway.

## A newcomer

| `rtc-rush`, 300 viewers; six seeds, before [blocks perished](blocks-perish.md) | lose a picture | mean wait, s | longest wait, s |
| --- | --- | --- | --- |
| before | 79 | 11.5 | 18 |
| a base under 1 s old goes before all else | 13 | 11.5 | 18 |
| that, and a newcomer gives up any base that is under half done at 0.6 of the delay | 0.3 | 12.6 | 26 |
| that, but only those that it went back for | 2.0 | 11.9 | 18 |
| the same, at 0.5 | 0.7 | 12.4 | 17 |

Giving up later segments too made a few viewers wait for ever longer: each would finish one, give up the next, and so never have two in a row.

Those rules cost a calm mesh too, since a newcomer's first look at the room is often poor, and it has then had no time to fetch anything. In `crowd/cover-1.6` the first picture came at 6.5 s, in place of 4.6.
So it now tries for 1.5 s first, and keeps a base that three parents hold, or any where the votes show a net cover of 2.5. That wait is then 4.7 s.

## A block's first hops

Putting the first second of each base before all else took the idle upload from 25% to 2%. The rush either collapses or does not, so these are means of a few bad runs. They are nine seeds, with cheaper visits than above.

| `rtc-rush` | lose a picture | mean wait, s |
| --- | --- | --- |
| neither rule | 84 | under 9 |
| a newcomer gives up at 0.55, with no conditions | 0.1 | 9.1 |
| with the conditions | 30 | under 9 |
| **with them, and the first hops go first** | 0.4 | 9.0 |

Everywhere, it did harm where upload was really short: `crowd/takers` lost 198 bases for 50, and `short-delay/two-seconds-tight` 699 for 451. So it needs a net cover of 1.12, and a delay of over 4 s.
Then `crowd/takers` loses half as much as before, and `crowd/falling-behind` fails 1 run of 12, where it failed 5.

Together, on twelve fresh seeds, 0.3 viewers of the rush lose a picture. On six of the outage, 2.7 are under 99%.
They cost a few newcomers of `rush/liars` a first picture within 10 s, so its base missed went from 0.04% to 0.27%.

## A refusal costs a place in the queue

At a delay of 2 s, each base that a settled mesh missed lacked a block that six or seven parents held. It had been refused three or four times, at about 0.3 s each, and had gone to the back of another queue with the same priority.

| 50 viewers at a cover of 1.5; six or eight seeds | with stated uplinks: under 99% | `two-seconds-tight`: base on time |
| --- | --- | --- |
| before | 1.2 | 0.967 |
| each failure adds 20 to the priority | 0 | 0.908 |
| **each adds 30, once five parents hold the block** | 0 | 0.970 |

On real processes, such an audience missed 32 of 4,850 bases before, and 20 and 21 after, so five or six viewers are still under 99%.
Never interrupting a block that has been begun, and keeping a hurried mesh to the base up to a net cover of 1.5, each changed less than chance does.

## What is left

- After an outage the origin spends 40% of its first second on manifests, and then up to 38% on visits that viewers began while it was away.
- `rtc-tight-two-seconds` is not mended. With 200 viewers it settles after about 30 s, with a tenth of the upload to spare, and with 1,000 it never does. Knowing that every download is wide changed nothing there.
- In about one rush of three, some viewer waits for about 30 s.

The switches with which these trials were made are in commit 4ac738ae, which is in the history but not in the code.
