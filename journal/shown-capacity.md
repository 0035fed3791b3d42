# Capacity that has been shown

**Tried, and [undone](#what-was-undone).** A viewer was to promise, ask for and go back for only as much as its links and the mesh had shown that they carry. The code is in de105850 and 23273721.
Figures are simulated, on seeds that were tuned on, unless they say otherwise.

## Narrow downloads

A trace of one viewer's requests and slices showed where the time went. Two parents' packets met in a buffer of three, and one was lost. All that followed from that parent waited for the repair.
The viewer went on asking the same parent, up to fifteen blocks, and more of those were lost. They came 1 to 6 s late, so they were asked for again, and up to half of the link carried blocks that were of no use.

- A narrow viewer keeps only as many blocks open with a parent as keep it sending: two, and more for distance.
- A newcomer's window begins at two blocks, and grows with each that meets no queue. It used to ask for a whole base, and dropped up to 550 packets in its first seconds.
- A limit lapses so that it can be tried. The viewer then took itself to be wide, dialled ten more parents, and drowned. It now keeps its few parents until the link has carried twice the base, or 15 s have passed.
- Lone adverts to or from a paced download take at most 2% of the pace.
- A viewer that is short of the base cuts its pace for any excess of loss, and lets it grow less. A narrow one keeps four parents, not five.

The trials had twelve viewers and no faults. Most had 1.4 to 2 times the base, behind buffers of 50 ms to 1 s. Their streams and paths were drawn as the explorer draws them.

| each on top of those above, with no limit stated | trials that fail | segments missed in a trial |
| --- | --- | --- |
| before | 14 of 30 | 37 |
| fewer adverts | 11 of 30 | 34 |
| three blocks open | 8 of 30 | 14 |
| the changes to a rush, below | 21 of 80 | 15 |
| the newcomer's window, with no end to it | 16 of 80 | 8 |
| two blocks open, four parents, and the pace of one that is short | 7 of 80 | 5 |
| as kept: more blocks for distance, and the newcomer's window ends after 3 s | 14 of 80 | 10 |

The last step gave some of the gain back, as a precaution: by arithmetic, a far viewer with two parents, or a wide and lossy link, would starve without it. The rule for a lapsed limit came later, and is not in the table.
With the limit stated, 2 of 40 fail where 6 of 30 did. Fewer adverts matter most where narrow viewers have fast uplinks: by themselves they cut the misses of trial 81000367 from 113 to about 30.

| not kept | what happened |
| --- | --- |
| Parents hold a block back, so that all seem equally far | Worse. |
| Preferring the parent that was last asked; no second copy until half of the time has gone | No better. |
| Giving up a base sooner, by the time that repairs take | Four times the misses. |
| A narrow viewer that is short stops sharing | Worse: it was often the others' supply. |
| A least pace of 1.2 times the base | Worse. |
| A parent ignores late receipts from a narrow child | Within chance. |

## A rush into a tight mesh

`unmeasured-rush` carries all sixty viewers once it has settled, but half of them lost the picture first. Each promised 480 kbit/s and had 300, so the mesh looked roomy, and they went back for old segments.
They began about 3 s in debt, with no upload to repay it.

- The first guess is 240 kbit/s. The cover is then too low for some seconds, so a viewer that had to measure its upload stays on standby for a whole delay before it joins the queue by choice.
- A newcomer goes back only in a roomy mesh.

| | lose a picture in `unmeasured-rush` | under 99% when 60 rush into `rtc-tight` |
| --- | --- | --- |
| before | 24 | 0 |
| all but the rule for going back | 10 | 0 |
| all, with the longer standby only until its own upload is measured | 3 | 1.3 |
| all | 2 to 3 | 0 |

Three things gained little or nothing beside these: spending idle upload on adverts, growing the guess with every receipt, and a least standing for new watchers. Guesses of 110 to 190 kbit/s put fewer out, but queued up to a quarter of a rush that had room.
After an exodus, forgetting the overhead sooner changed nothing.

## A fallen uplink

On real processes, four uplinks fell from 20 Mbit/s to 100 kbit/s. Each viewer knew within 3 s and dismissed its children, yet went on offering its link 600 to 800 kbit/s for 10 s.
Nearly all of its parents had been children too. Those connections stayed, and sent their video again and again, ahead of the requests.

Now one overdue request is enough, or being short of the base, if the receipts of three children or more have stopped together. The viewer hangs up on every child, waits a second, dials a few of its old parents through a tracker, and measures its uplink afresh.

| real processes | segments missed by the four, in each run |
| --- | --- |
| before | 37, 22 |
| hanging up on all but the connections with least video stuck | 7, 20 |
| hanging up on all | 0, 0 |

## Costs

- A first picture comes later where the mesh is not roomy, or most of it is new. Over a ramp of 100 viewers the mean went from 6.5 to about 7 s in `rtc-tight`, and from 2.3 to 3.0 s in `rtc-cup-final`. In `origin-line`, whose ramp is steeper, the lower guess alone took it from 3.9 to 5.5 s.
- In those small, young audiences of `rtc-cup-final`, efficiency went from 0.78 to about 0.72, on one or two seeds.
- `crowd-of-takers` puts out 4 of 30 watchers on four seeds, where it put out 2.5.
- A busy uplink that stalls for about a second now loses all of its children, where that took two seconds.

## What was undone

All of it. Two parts did harm:

- **The first guess of 240 kbit/s.** At 10,000 viewers, `rtc-cup-final` fell from 0.843 to 0.765, and idle upload rose from 3% to 12%. At 400 it fell from 0.838 to 0.755, and the old guess alone brought back 0.839.
  Letting an unused, unmeasured link's guess double after 3 s gave 0.836. So viewers that offer less than the base are probably never asked, and never measured. That variant was not tried against a rush, and is the next thing to try.
- **Hanging up after a fall.** An independent test dipped the two uplinks that fed twelve real viewers, twice, for 3 s. They missed 29 to 195 of about 546 bases, where the older code missed none. That is worse than [base-7](bugs/base-7.md), which harms only the viewer whose uplink fell.

Without those two, the rush was no better than before, and three seeded tests that had passed each lost a base. Not going back also took the median first picture in `rtc-tight` from 3.9 to 7.7 s at 10,000. The rules for narrow downloads were not tried by themselves.
