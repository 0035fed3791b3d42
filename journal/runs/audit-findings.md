# The reviewing models' findings

The evidence for [each finding of the independent check](../independent-check.md#findings). Unless it says otherwise, a figure is from a
script or a simulation. Readers of 4410f7e to 17fc90c, and of a3909a5 to 76b3a97, found no panic or wrong byte. AA and AB were last tried at 76b3a97;
Y and Z at 17fc90c; W and X at aeaf719; N, P and T at 8d1a883, by the one who mended them; and the rest at 7e84d29.

## The origin

**A.** Restarted on a full disk, such an origin exited. Without `--name`, it would have begun a new broadcast.

**B.** A request that waited in a frozen origin's buffers had a stale age, and passed for a feed that had dropped. On loopback, with 500 kB segments,
a freeze of 10 s moved every later due time by 4.4 s. The origin now asks for a fresh age, and they do not move.

**E.** In runs 4 to 7, all 21 viewers skipped a segment that the origin got 2.97 s before its cut-off ended. Blocks came again 1 to 2 s after healing,
and the origin spent the rest on every layer of its backlog. It now [sends the base first](../origin-seeding.md#when-the-origin-is-behind). It
did not recur in runs 8 to 14, but run 8 came before that change.

**R** (new in 1a9747e; R to U were found at fcf667f). At an origin of two copies, one liar of twelve took 54% of the blocks, and kept 90 upper blocks
in 120 from the honest. It now takes 9% and keeps 7, as one that claims nothing does.

**S** (new in 1a9747e). Blocks that reached no honest child of that origin, where liars pass nothing on:

| liars, of 12 | upper, of 120: at fcf667f | at 7e84d29 | if they claim nothing | base, of 60: at fcf667f | at 7e84d29 | if they claim nothing |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 101 | 28 | 29 | 2 | 2 | 0 |
| 5 | 120 | 51 | 51 | 29 | **26** | 2 |

Before Needs, three such children kept 11 upper blocks. With four copies, five liars in 24 keep 29 upper blocks, against 1 if they claim nothing, and
no base. With fifteen, five in 90 keep nothing. This script's honest children send no Needs; [the authors' do](origin-seeding.md#false-needs), and the
checker has not rerun that.

**X** (new in 715f514, partly fixed in 974e4ec). With a round of 100 s, a liar who asks each second for a minute was referred once, but 60 times if it
reconnected or said one feeble Hello between. The rule also makes the honest wait. This is the survivors' mean `base_on_time` from 30 s to 90 s, after
most crash at 25 s, with one layer of 400 kbit/s, uploads of 1.0 to 1.6 Mbit/s, an origin of 4 Mbit/s and a delay of 8 s:

| viewers | who stay | seeds | without 715f514 | at aeaf719 |
| --- | --- | --- | --- | --- |
| 8,000 | 800 | 1 to 8 | 0.993 | 0.991 |
| 8,000 | 80 | 1 to 4 | 0.769 | **0.726** |
| 24,000 | 79 | 1 | 0.438 | **0.328** |

The first row is noise; in the second every seed is worse. **So great a loss breaks the third promise for a while**, at a cover of 3.3. With 100 left
of 10,000, the twelfth referral comes after 9 s, not 2 s. If 2,000 have asked every 3 s for two minutes, the first takes 20 s. A restart is safe, by
reading. A real tracker forgets all but 4,096 visitors, so should wait less; that was not tried.

**Y** (new in 88f70d2, narrowed in e7ceb6a). The origin favoured late children once they were half, which is just what newcomers can take. It now
takes more than half, and a late block. The liars' part of the base sent in a segment's first 2 s:

| liars, of 90 children | claiming nothing | claiming to be late |
| --- | --- | --- |
| 45, at 974e4ec | 0.49 | **0.83** |
| 45, at 17fc90c | 0.49 | 0.49 |
| 46, at 17fc90c | 0.50 | **0.86** |

With 90 children every base block reached an honest one by half of its delay. With 7 liars of 12, 12 blocks of about 175 had not with 2 s left. Among
1,000 simulated viewers, 20% and 40% of them such black holes, the rule cost nothing. At be85a1e, 46 of 90 still got 0.86.

**Z.** Liars took the places that turn over, and claimed to need whatever had been offered only to honest children. Of 12 places, the honest fell from
6 to 2 in 210 s if they had served a minute, and to 5 in 300 s if ten. Of 90 they kept 50 after 300 s. At be85a1e they were left 3 of 12.

## Crowds and outages

**C.** A crowd is let in on a reading from before it came, and the mesh stayed overfull for 20 s. Stricter admission and quicker shedding (91c7b04)
cut the misses from 105 and 160 to 64 and 70. In six simulated seeds a mean of 20 viewers in 51 fell under 99%: 22 with poor newcomers at a lower
priority, and 13 if they did not go back for segments under way. After ba1971f it did not recur in runs 8 to 11. In run 12, segment 173, made 7.5 s
into the crowd, was played by only three newcomers; **a second would have broken the promise**. About three quarters of the origin's output then went
to newcomers with 0.1 Mbps or nothing, and the three who got most were queued within 2 s. That is not proof, and one run cannot say whether dbcc816
had a part.

**W** (new in dad041e). Under a cover of 4, a viewer did not ask for a segment past 0.55 of its delay when news came back. With nothing new for 7 s it
skipped up to 3 that were not yet due, and 10 after 26 s of a delay of 30 s. These are 100 viewers for 70 s, scored from 25 s, with layers of 400, 500
and 700 kbit/s, round trips of 20 to 120 ms, and an origin of 8 Mbit/s that crashes at 39.95 s: the mean `base_on_time` of seeds 1 to 4, and the
viewers under 99%, of 400.

| uploads, in Mbit/s | cover | delay | crash | at 7e84d29 | without dad041e | at aeaf719 |
| --- | --- | --- | --- | --- | --- | --- |
| 1.0 to 1.6 | 3.5 | 5 s | 3 s | 0.976, 27 | 0.987, 0 | 0.987, 0 |
| the same | 3.5 | 6 s | 3 s | 0.980, 0 | 1, 0 | 1, 0 |
| 0.6 to 1.2 | 2.5 | 5 s | 3 s | 0.974, 64 | 0.978, 18 | 0.978, 18 |
| the same | 2.5 | 6 s | 3 s | 0.979, 0 | 0.998, 0 | 0.998, 0 |
| the same | 2.5 | 8 s | 3 s, or 6 s | 1, 0 | 1, 0 | 1, 0 |
| 0.55 to 0.9 | 2.1 | 6 s | 3 s | 0.979, 0 | 0.993, 2 | 0.993, 2 |
| 0.45 to 0.7 | 1.7 | 6 s | 3 s | 0.974, 97 | 0.972, 144 | 0.972, 123 |
| the same | 1.7 | 8 s | 6 s | 0.998, 0 | 0.985, 32 | 0.998, 0 |

From 2.5 up the rule did only harm, so it now applies under 1.7. Cutting off 85% of 600 viewers for 8 s, at a cover of 2.3, left the rest 0.99955 with
it and 0.99967 now. Either way, **a crash of 3 s can leave viewers under 99% if the delay is 6 s or less**, which the explorer does not look for.

**Q** (new in ccb8ef6). With no tracker, a parent that offered a manifest in a pause had the viewer say `queued`, and so be judged as a newcomer, at a
cover of 1.18 and not 1.13. At 1.16, a lie in the last 3 s cost 32 of the next 40 segments; at 1.22, 1.3 and 10, none. With the fix none of 192
variations loses any, and 100 do without it.

## Flooders

**F** (since 5e5c376). The two ends' counts of open requests could disagree: a parent forgets a child that is silent for 5 s, and a child abandons a
request after 3 s without saying so. The honest child then lost that link. A child now restarts its count when it subscribes, counts abandoned
requests, and leaves a parent that offers nothing for 6 s. A real flooder leaves with a debt of two minutes.

**H.** It could shed that debt with 190 small requests.

## Uplinks

**D.** `make test-netns` failed at 2ff0e98: in 4 of 24 medians a slow home found 0.31 to 0.39 of its upload. It passed at 075c495, 0076149 and
37a97a5, once each. That matches the cut for a choked uplink, which now waits while receipts come. c42852f passed, with 1.00 to 1.04.

**I.** Two handshakes of over 2 s (`slowDial`) counted as a choke at any distance, and a real one takes over six round trips. The named scenarios stop
at 120 ms, and could not show it.

| | as it was (22722d7) | with `slowDial=time.Minute` |
| --- | --- | --- |
| Twelve real viewers in the homes of `make test-netns`, 400 ms apart: the median count of segments before five in a row of three layers or more, in two runs of 90 s with no skips | 32.5 and 28 | 8 and 6.5 |
| `sim` of `cup-final` with `rtt_ms = [600, 800]`, `--viewers 300 --seed 301`: efficiency | 0.418, and 3 evicted at a cover of 9 | 0.699, and none |

A handshake must now also take twice as long as the viewer's quickest:

| `cup-final`, `--viewers 300 --seed 301` | dbcc816 | with `slowDial=time.Minute` |
| --- | --- | --- |
| `rtt_ms = [600, 800]`: efficiency, and `worst_1pct` | 0.651 and 0.164 | 0.699 and 0.499 |
| `rtt_ms = [100, 900]`: the same | 0.888 and 0.732 | 0.894 and 0.974 |

None has an eviction, a violation or a viewer under 99%, but the worst-off still lose quality. By reading, one near neighbour brings back the old
rule.

**J.** At 84df7ad, 3 of 300 near copies of seed 292 had a violation.

**O.** In a pause no receipts come, so two slow handshakes were enough. In run 15 a viewer dropped its 21 children and cut its upload from 1,112 to
296 kbit/s.

**U.** With two parents of three gone, in one timing of ten, a viewer cut its upload to a sixth. That now happens in none of 240 runs.

Since 4641a2b, one child of 13 that denies all delay could have its parent overrate its upload by up to 1.5 times, not 1.06. The queue reached 540 ms,
not 256, and was over 300 ms for 1% of the time. No script passed a stated limit by over 1%. By reading, a base block's age is priced by the newest
manifest, so the last few before a pause stay dear.

## The time

**K** (partly fixed in 421d0a1, the rest in 7cff15a). If a Hello waited, the viewer's clock was ahead by the wait less 50 ms, and it plays 250 ms
early, so a wait over 0.8 s broke the limit. In run 13 a viewer joined at 28 s, with the tracker frozen from 27 to 34 s, and played 1,144 ms early,
which implies 0.94 s. In a script, at dbcc816 and 26f1253, waits of 0.5, 0.95 and 1.5 s passed, and played 1,151 and 1,701 ms early. The first fix
held back a first picture for up to half the delay. It missed a tracker silent for 5 or 15 s more (1, 2 or 3 s were fine, at a delay of 8 s), three
slow answers in a row, and a time that turned vague later.

**N** (new in 7cff15a; mended in 6ba0279, 0c211d7 and 2ead1d1). After one round trip of 1.0 s and the rest of 1.2 s, a viewer had no picture in five
minutes. It then needed four within a tenth of each other:

| segment | round trips, drawn evenly | first picture at 6f4497f, of 20 scripted viewers: median | worst |
| --- | --- | --- | --- |
| 1 s | 1.0 to 1.5 s | 48 s | 97 s |
| 250 ms | 300 to 450 ms | 43 s | 213 s |
| 250 ms | 300 to 600 ms | 185 s | none in 10 minutes |

With the two ways drawn apart, for 20 viewers a row:

| segment | round trips | at 7b4ef4d: the longest wait | at 7e84d29 |
| --- | --- | --- | --- |
| 1 s | 1.0 to 1.5 s | 63 s | 10 s |
| 1 s | the same, with a fifth lost | 103 s | 18 s |
| 250 ms | 300 to 450 ms | 57 s | 8 s |
| 250 ms | 300 to 600 ms | none in 3 minutes | 9 s |
| 250 ms | 500 to 900 ms | 166 s, 1 late | 8 s, **5 early** |
| 1 s | 2 to 3 s | 93 s, 20 late | 16 s, **13 early** |
| 1 s | 4.2 to 4.3 s | none in 3 minutes | **none in 3 minutes** |

A passing spell was enough: with Hellos that waited 2.5 s for the first 12 s, 6 in 10 played up to 1.28 s early, and none at 7b4ef4d. Waits of 1.8 s,
or a spell of 6 s, did no harm. In return, of 90 whose answers were held on the way back, 38 had played late, and none did. At 2ead1d1 no row has
anyone early or late, the last plays within 26 s, and a spell of 12 s misleads none. One of 20 s misled all 10.

## Pauses

**G.** Two parents in seven, who offered the next manifest in a pause and never sent it, cost a viewer 26 segments at 22722d7, and none at 3545051 or
84df7ad. From 2425947 one could have it say `queued` for `off_air`.

**L** (new in 7cff15a, fixed in 6ba0279; L to P came from reading 61066ad to 6f4497f). One lost Hello, or a freeze of 4 s, cost up to 29 segments. In
run 15 a viewer frozen for 9 s skipped 15.

**M** (fixed in 6ba0279). With one bad tracker of two, a stranded viewer swung between `off_air` and `queued`, and reported skips 8 s late.

**P** (mended in 6f4497f, d7b2118 and 2ead1d1). Frozen for 25 s into a pause, a viewer lost 18 segments. With half a second's wait and a lost Hello,
it lost 9 after 15 s. We froze one for 2 to 45 s, from 0 to 6 s into a pause, in 24 ways, and counted those that lost video, up to 29 segments:

| on waking, with a delay of 8 s | at 7b4ef4d | at 7e84d29 |
| --- | --- | --- |
| its link is down for 1 s; 3 s; 5 s | 10; 13; 14 | 0; 0; **8** |
| its parents are gone, and each answer from the tracker takes 1 s; 2 s; 3 s | 11; 15; 15 | 0; **1**; **8** |

With a delay of 4 s, 2 s without a link cost 3 of the 24. At 2ead1d1 all of those are 0, as with the link down for 7 s or answers that take 5 s. With
answers that take 7 s, 2 lose up to 4 segments; with none for 9 s, 15 lose up to 29. There was no stampede: in a pause's first 15 s a viewer said 5
Hellos to one tracker, or 12 among eight.

**T** (mended in dc9756c and 2ead1d1). A jump in the numbers was taken for a pause. After the first fix a viewer said `queued` at delays of 2, 4 and 8
s, but among stranded parents, with a delay of 2 s, it still said `off_air` for 48 s of 120.

**V.** The false answer named a segment far ahead, and the viewer skipped ahead of the broadcast from then on.

**AB** (new in 95430c7). A viewer that heard nobody for 2.5 s stopped skipping, but one behind a very slow download still owes its skips. Violations
in `rough`, seed 1, for 90 s with a ramp of 10 s, and one `throttle` of 25 s at 30 s:

| viewers, and the part throttled | download factor | a3909a5 | 046e965 | with the fix |
| --- | --- | --- | --- | --- |
| 150, and 40% | 0.005; 0.003; 0.002 | 0 | **12; 56; 133** | 0 |
| 60, and 20% | 0.001; 0.0002 | 0 | **38; 148** | 0 |
| the same, with the upload cut alike | 0.001 | 0 | **140**, up to 21 s late | 0 |

A factor of 0.01 did no harm. Nor did throttling audiences of 1, 2 and 5, or five other odd scenarios: long paths, heavy loss, choked uplinks, and
crowds with segments of 250 ms and 4 s.

## AA: withheld manifests

A parent that serves blocks and withholds a manifest is a witness to a choke, over and over, which stops a viewer dialling and, since 6b6a2ca,
answering. With one such parent in five, a viewer refused strangers 99% of the time. These are 1,000 viewers of `hostile`'s honest classes, one in ten
such a liar, for 110 s, on seeds 1 and 2:

| product | efficiency | viewers under 99% of the base |
| --- | --- | --- |
| 4410f7e | 0.83, 0.81 | **2, 4** |
| 974e4ec | 0.92, 0.85 | **4, 1** |
| 974e4ec without 6b6a2ca | 0.83, 0.82 | **2, 1** |

**The first answer** (1cfe22e, since removed) shunned a parent that twice sent a block asked for over a second after an unsent manifest. It restored
quality, and not the base:

| seeds | | efficiency | viewers under 99% of the base, by seed | skips | most by one viewer |
| --- | --- | --- | --- | --- | --- |
| 1 to 3, tuned on and run by its author | before | | 4, 1, 3 | | |
| | after | | 0, 2, 0 | | |
| 11 to 20, untuned | before | 0.80 to 0.95 | 3, 1, 3, 0, 3, 3, 2, 1, 3, 1 | 536 | 58 |
| | after | 1.00 to 1.04 | 0, **7**, 0, 1, 0, 1, **5**, 1, 0, 0 | 388 | 51 |

Seeds 11 and 12 disagreed, so the rest were added; 20 viewers against 15 shows no gain. At 376 of the 388 skips every parent was a liar, and at 360
the viewer believed itself choked (before, 505 of 536). And a liar could get round it. The time for which a viewer refused strangers:

| the liar | before | after |
| --- | --- | --- |
| sends no manifest | 99% | 6%; shunned in 4 s |
| also sends one byte, unasked, as an old segment's manifest, twice a second | 99% | **99%**; kept |
| refuses each manifest after 0.9 s | 50% | **50%**; kept |

None of 170,934 shunnings was of an honest parent, and the records of the explorer's seeds 1 to 100, and of `hostile` and `rough` at 500, were
unchanged. But a first offence never expired, and by reading, 2 s of loss on one channel or of debt in the limiter could shun an honest parent. A
first form, which shunned at one offence, measured 0, 0, 0 but shunned honest parents after an outage. The rule's test was sound but narrow.

**[The second answer](../manifest-withholding.md)** was rerun at 76b3a97 on fresh seeds 31 and 32, with every trick but *late*. None of the 16
runs had a violation or an honest viewer under 99%.
