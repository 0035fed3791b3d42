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

## A second look, by tracing single trials

Following each message of a failing trial found four faults that no order of blocks could mend: [base-310](bugs/base-310.md) to [base-313](bugs/base-313.md).

The figures are simulated, and are for 157 trials that were tuned on. They are those from 81,000,001 to 81,003,300 with a crash, at most 50 viewers, a cover of 1.4, downloads of twice the base, and a miss after the crash but none before.
Each was cut short after its last outage. "Lost" adds up the seconds that a trial's mean viewer missed, up to three. A difference of three trials is chance.

| change, each on top of the last | trials that fail | lost |
| --- | --- | --- |
| bare calls to a silent tracker (on another 75 trials, that took 32 to 29, and 59 s to 51) | 73 | 118 |
| upper blocks wait, and a held base ranks by the time left | 69 | 111 |
| a granted block is sent once, and an offer is repeated down a new socket | 60 | 100 |
| first copies go first when swamped and are not charged, and a reset shows that the origin has gone | 62 | 91 |

These were not kept.

| change | result |
| --- | --- |
| A viewer that is catching up advertises each base block at once | no gain, and worse for narrow downloads |
| It asks the origin for everything, and asks twice for a base that is nearly due | no gain |
| First copies always go first, in the origin's queue too | `restart-tight` missed twice as much |
| The time left counts by its fourth power | `restart-tight` missed thirteen times as much |
| It is counted afresh in each round, however many children there are | seed 1591 failed on 6 seeds of 14, since the mesh had nothing new to pass on |
| Old bases leave the origin's queue oldest first. The first table's last three rows had this | 56 trials against 62, but two tests of narrow links then failed |
| An overdue claim goes before any second copy of an upper block | no gain behind strict NATs (81000078), where fruitless handshakes also load the origin |

**What is left** of those trials is of three kinds.

- In over half, the first segment that is missed had under 2 s left at the restart. The one miss that is forgiven goes on a segment that nobody could have, and every viewer must then have the next. The explorer's flow allows the nearest viewer nine round trips, and no time for any later hop. A viewer needs about twelve of its own, and hands a segment over up to 250 ms early. That has not been shown to be a limit.
- An uplink is cut to 20 to 40 kbit/s during the outage ([base-303](bugs/base-303.md)).
- The origin crashes a few tenths of a second after it announces a segment, before the whole base has left.
