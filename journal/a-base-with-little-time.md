# A base with little time

**Decided.** Four small changes were kept: [base-300](bugs/base-300.md) to [base-302](bugs/base-302.md), and a viewer that is catching up asks for no upper block.
They do not close [base-205](bugs/base-205.md), [base-203](bugs/base-203.md) or [K15](bugs/K15.md). No order of blocks that was tried moved the explorer's count by much.

**Why not.** The guess was that a late base spreads too slowly. Traces showed two other things.

- At a short delay, most of the time goes on getting back to the origin. The first child returns 0.6 to 1.5 s after the restart, where the explorer allows nine round trips.
  A machine that is down refuses nothing, so a socket waits for TCP to try again, and an offer that was sent down an old socket is lost. A group then takes 65 ms over each segment of its backlog ([num-22](bugs/num-22.md)).
- At a cover of 1.55, the mesh moves blocks hardly faster than the stream plays. Whatever the order, saving the oldest segment of a long backlog costs some of the next.

## What was tried

All figures are simulated, and each is one run. The trials are the first 160 from 93,000,001 with a crash before 40 s, a delay of 5 s or less and at most 40 viewers, cut short after the last outage.
They failed 37 to 40 times with only the first row's change or small ones beside it, so a difference of three is chance. Each later row was tried on top of the first, and some on top of the second too.
The figures for `restart-tight` and `two-seconds-tight` are bases missed on six seeds, from about 300 and 750.

| change | result | kept |
| --- | --- | --- |
| Wait for a missing base until 30 ms before it is due | a tenth fewer misses | No. The page and a media player need their lead, so only the score would gain. |
| Replace a tracker's socket at each dial of the origin | 36 trials fail | No. A killed process already refuses at once, and a frozen one would wake to thousands of abandoned handshakes, which the model does not charge. |
| Count on 0.88 of a narrow download, and not 0.55 | 34 | No. It tries for bases that would take all of the download. |
| Give up no segment at any cover | `restart-tight` 210, but the misses reach segments that the score counts | Only from a net cover of 2. |
| The origin sends a held-back or claimed base before any upper block | 39; `restart-tight` 604, `two-seconds-tight` 1,540 | No. Claims take the upload from first copies. |
| More open requests, and prompt adverts, in a backlog | no change | No. |
| More weight for rarity in a backlog | `restart-tight` 443 to 754 | No. |
| The origin weighs the time left by its first or third power | `restart-tight` 692, or 185 against 210 | No. |
| No upper block is offered to a child that needs a late base | no change over twelve seeds of 81000137, and distant newcomers did worse | No. |
| An origin with room pushes the whole base | slightly worse | No. |
| The base's first takers are drawn afresh for each segment | `two-seconds-tight` 1,464 | No. |

## Also found

- `two-seconds-tight` misses nearly all of its bases in the 20 s after the opening rush, while viewers are still changing parents. Afterwards it misses under 1%.
- Lasting takers were thought to help liars at a short delay. With 36 of the origin's 48 children passing nothing on, twelve viewers had every picture at delays of 2 and 4 s (`TestFalseNeedsCannotTakeThePictureAtAShortDelay`). The liars came after the audience, and upper layers were not measured.
- The origin still cannot tell one liar among honest children on a narrow line from one honest child among liars on a wide one ([base-20](bugs/base-20.md), [base-50](bugs/base-50.md)). Nothing was tried.

## A second attempt, not yet taken

Commit 8aaee116 is in the history, but its changes are not in the code. It mends four traced faults, each with a test: children wait for TCP's backoff once the origin is back; the origin sends a backlog's blocks twice to one child;
it spends that time on repeats and upper layers; and a lone viewer keeps a dead connection for seconds. On 157 hard trials that were tuned on, the later of these took the failures from 73 to about 62.
It has not passed the whole suite, or been run on real processes.
