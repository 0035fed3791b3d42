# A ladder that comes down once, and holds still

**Decided:** a sudden loss of supply is expected to die away, and a steady one to go on. A small audience reports a fall at once. The last step up waits for a steady supply.
An audience that can afford a fine top gives its few narrow downloads a middle rendition. This amends [the first entry](a-ladder-that-follows.md), and [the results](../docs/results.md#the-ladder) have the figures.

All is simulated unless it says otherwise. The rules were tuned on seeds 1 to 6 with 16 to 600 viewers, and confirmed from seed 6001 with 2,500.

## Where the time went

The fastest viewers crash together, and take about 40% of the supply. These are seconds until the segments fit what is left, read from each review of the controller.

| | 16 viewers, before | after | 300 viewers, before | after |
| --- | --- | --- | --- | --- |
| A parent is found quiet, and the viewers' average begins to move | 2 | 2 | 3 | 3 |
| Half of the voices have said so | 5 | 1 | 1 | 1 |
| The encoder reaches its next group, and finishes a segment | 3 | 3 | 2 | 2 |
| The first fall was too small, and a second follows | 2 | 0 | 2 | 0 |
| in all, over six seeds | 10 to 12 | 6 | 6 to 8 | 6 |

So the 10 to 13 s were a small audience's. Every voice counts there, each speaks once in 7 s, and the dead go on voting for 9.
Real processes took 6.5 s, against 10.5. The floor with 2 s groups is about 4.5: 1.3 to miss a parent, a review, and 2.5 in the encoder.

Now a member with up to 150 seats asks its viewers to say Hello when the supply has fallen by 8%. That costs nothing while it is steady. Two other ways were not built.
Asking them back every 2 s would treble the reports that the summary rests on. The origin's own children speak twice a second, but anyone can be one.

## Where the changes came from

- **A plunge was taken for a slope.** Viewers' averaging draws one event out over 8 s, and each reading was extrapolated by 20%. So it fell three times, to 72% of the supply, and rose three times.
  The latest second's loss, times 2.5, gives nearly the end of it. That was chosen by replaying 24 traces of the supply against 48 settings.
- **A drain was met with falls that lasted 13 s**, and between them it rose. They are now for 20 s, and it does not rise while the supply is sinking.
- **The median moved in steps of 2%**, since nearly all viewers report the same byte. The band between a rise and a fall is under 5%. Those on a step are now spread across it.
- **It trimmed up to each swell**, and fell at the next trough. A rise to within 4% of the supply now goes by the least of 40 s, and waits that long after a fall.

| | changes, before | after | `picture_kbps`, before | after | switches a minute, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `rtc-following-exodus`, 2,500 viewers | 8 to 9 | 5 to 6 | 2,030 to 2,083 | 1,933 to 1,983 | 0.10 to 0.58 | 0.09 to 0.10 |
| `rtc-following`, 2,500 | 0 to 2 | 0 to 1 | 2,735 to 2,846 | 2,740 to 2,803 | 0.08 to 0.09 | 0.08 to 0.15 |
| the fastest 8% of 300 crash | 6 to 8 | 2 to 3 | 1,703 | 1,719 | 0.74 | 0.54 |
| a quarter of 16 crash, and return | 9 to 11 | 7 to 14 | 1,715 | 1,630 | 0.62 | 0.53 |

Holding still costs 5% of the picture in an exodus, and as much for the 16. The four mends were measured together, and not each by itself.

**What failed.** A plunge of 8% caught the dip that newcomers cause among 12 viewers, and took a third off the top. It is now 10%, and a drain must be spread over its time.
Doubling the price of a change made the way back up too slow. Starting that price afresh whenever the supply sank meant that a noisy one never rose.

## The worst tenth of a rich audience

With 1.35 times the upload, about 8% cannot take 4 Mbps. By the geometric mean they never pay for a middle: one of 700 gains them 6% of it, and costs the rest 20%. The first two rows are worked out, and were not run.

| option | |
| --- | --- |
| A top that is worth less beyond some rate | It would have to be worth next to nothing, and the ladder would then not rise. |
| The harmonic mean, which is the mean distortion | One rule for all, but any audience with 8% of narrow downloads gets a middle. That would cost the cup final's a fifth, and it has 5 to 6%. |
| **Only 3% may be left out, where a middle of 700 leaves a top of 2,750** | The worst tenth went from 469 to 593, to 952 to 1,020. The picture went from 3,560 to 3,100. Poorer audiences are as they were. |

It is a loss by the mean, made on purpose: a top of 2,900 looks much like one of 3,600 at 720p, and the base looks like neither. Nobody has viewed them side by side.

`ladder/middle` now goes straight to a middle of 700, where it began with 500. Its quality rose from 0.342 to 0.350, but its efficiency fell from 0.997 to 0.984, probably since the narrowest downloads only just carry that. Its baseline was saved.

## Liars, on real processes

Eight real viewers, and a hundred made up at three addresses. In the first two runs the liars took the total from 2,200 to 1,270, and to 3,280.
We blamed the controller, wrongly: the real viewers had all moved to one address, so the liars had three quarters of the say, and not 3 parts in 11. Once each had its own, the ladder did not move.

The search did find two holes in the bound, and each now has a test.
The supply was read from the newest 60 *voices*, and a hundred who spoke together could be all of those. It is now read from the newest 60 voices' worth of *say*.
Liars at many addresses could likewise all report in one second. A report now counts as made within 1.25 s of its seat's own time. They can still gain 1.6 times their share, so the bound is a third, and not 45%.
The figures at 2,500 viewers are from before these two mends, which change nothing for punctual viewers at addresses of their own.

## What was asked

| | |
| --- | --- |
| A picture of 2,600 for the cup final's audience | Holds: 2,740 to 2,803, and 2,701 with 10,000 viewers. It has not been run with 200,000. |
| A quarter more than 0.4, with 0.5, 0.7 and 1.35 times the upload | Holds: 1.38, 1.57 and 1.39 times, at worst. |
| Nobody under 99% of the base, and at most one change of quality a minute, through halftime and the exodus | Holds: nobody, and 0.15 at most. The ladder's own changes are not counted in that. They are up to 0.5 a minute in halftime, and 2.2 in the exodus. |
| The worst tenth | About as in 0.4, or better. With 1.35 times the upload, they are 5% short of it. |
| Worths of 370, 1,380 and 2,900 | Holds, on real clips: 423, 1,549 and 3,253, at the preset for 32 cores. Over seven clips on four cores, the middle one is 1,363, which is 1% short. |
| With real browsers, the ladder follows, none stalls, and the export is in sync | Holds, in one run of 92d2acbd on 16 cores of its own: it fell after 6.0 s, neither browser skipped or stalled, and the export is within 2 ms. **It did not hold under overload.** In one run of an earlier draft, on three cores of an overloaded machine, Chromium stalled twice and Firefox once. Chromium's one skip came before anyone left. A run of the final code **failed**: its export was 25 frames short, of 14,800. It shared those cores with `make test-ladder`, and its encoder said that it was dropping video. Neither browser skipped, and their stalls were not printed. One with the old controller had no stall. |
| 720p50 faster than live on four cores | Held at 1.2 to 1.4 times, and was not measured again, since the encoder is the same. |

## What is left

- An exodus still takes five or six changes, where our own target is five. With 600 viewers, one or two of those were the last rises after the kick-off.
- After a plunge it falls a tenth to a fifth too far, and takes a minute to come back.
- Standalone trackers do not know the panel's size, so a small audience that reports to them is as slow as it was.
- When every download is narrow, it stays well under what they carry: about 1,500 kbit/s in all for links of 2 Mbps.
- The simulator's encoder does not split the top into two layers, as the real one does at 50 frames a second.
