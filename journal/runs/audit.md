# The audit's runs

## All 52 plans at c8f7ac9c

A model that wrote none of the product ran `make audit` once, on 32 cores, in 6 minutes. Simulations at idle priority shared the machine, whose load was 28 at the start and 43 at the end.

**All 52 plans passed.** None of the 55,798 pictures that were checked had a wrong byte, and the audit's own timer was never 100 ms late.

- No viewer missed a base segment that it was owed. In `twins`, where two rival origins sign and the base is not promised, viewers missed 25 of 279.
- `rollback` showed num-5, as it must: [a single origin](../../docs/limits.md#a-single-origin) reuses numbers after its disk is rolled back to an image.
- `nats` missed nothing. K16 shows in only some runs, so it remains open.
- `commentaries` and `channels` are new. Each had also passed its only earlier run, on 905c060b.

[Earlier runs of many plans](promises.md) are recorded separately.

## The first runs

Runs of [`make audit`](../independent-check.md), on real processes; [three more](../upload-limit.md) came between 30 and 31. No stall of 100 ms was seen in any. Runs 8 to 10 and 30 were made by
the product's authors, and 29 and 31 to 33 by new checkers. *Missed* is owed base segments; *early* is how long before its due time every picture came; *load* is
on 32 cores, at the start and end or as a range.

| run | product | promises broken | missed | early, ms | load | |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 9280df6 | **3, 6, 8** | 105 of 3,550 | | | 30 of 58 viewers under 99%; finding A |
| 2 | that, with A fixed | **3** | 160 of 4,205 | | | 35 of 58 |
| 3 | 37a97a5 | **3** | 64 of 4,114 | | | 18 of 58 |
| 4 | c42852f | **3** | 91 of 4,154 | | | 25 of 58; C and E |
| 5 | 9a6e759 | **3** | 106 of 4,107 | | | 26 of 58; C and E |
| 6 | 5e5c376 | **3** | 99 of 4,139 | | | 25 of 58; C and E |
| 7 | d8a65ed | **3** | 88 of 4,134 | | | 21 of 58; C and E |
| 8 | ba1971f | | | | | |
| 9 | 652d811 | | 0 of 3,989 | | | |
| 10 | 1b26b97 | | 0 of 3,989 | | | |
| 11 | 84df7ad | | 12 of 3,904 | | busy | One each by twelve of the poor crowd, 11 to 13 s after they came |
| 12 | dbcc816 | | 22 of 3,916 | | about 50 | One each by 22 viewers, 20 of them the same segment (C) |
| 13 | 26f1253 | **2** | 0 of 3,912 | | 42 to 51 | 1 of 10,168 checks: `34.9 s: v20.1 played 29 at -1144 ms from its due time` (K) |
| 14 | 421d0a1 | | 0 of 3,981 | 75 to 254 | 46 to 49 | |
| 15 | 8b75be8 | **3, 5, 9** | 17 of 6,766 | | | The first to pause the feed. One viewer missed 15 (L), and two were told the wrong state (O) |
| 16 | 6f4497f | | 1 of 6,742 | 47 to 254 | 57 | The three stranded viewers each reported 26 skips, on time |
| 17 | ccb8ef6, built at fb233af | | 0 of 6,782 | 25 to 254 | 45 to 59 | Nobody was queued 7 s after room returned |
| 18 | 7b4ef4d | | 1 of 6,742 | 42 to 252 | 44, 60 | The stranded each reported 27 skips, on time |
| 19 | 7e84d29, built at cd9d8ff | | 0 of 6,750 | 81 to 255 | 34, 50 | The stranded reported 29, 30 and 30, on time |
| 20 | aeaf719 | | 3 of 6,852 | 27 to 254 | 18, 52 | |
| 21 | 974e4ec | | 4 of 6,902 | 51 to 253 | 42, 68 | |
| 22 | 17fc90c | | 3 of 6,824 | 80 to 255 | 43, 57 | |
| 23 | 1cfe22e | | 5 of 6,899 | 42 to 260 | 42, 62 | Nobody was queued 9 s after room returned |
| 24 | 046e965 | | 2 of 6,841 | 23 to 254 | 8, 40 | It had AB, which the audit cannot show, as it slows no link |
| 25 | 76b3a97 | | 6 of 6,787 | 35 to 254 | 31, 48 | |
| 26 | c1bd956 | | 4 of 6,692 | | | |
| 27 | 87300c1 | | 5 of 7,910 | 241 to 252 | | The first with rows 11 and 12 and the last act. `slow_uplink` and `clock_unsure` were never said |
| 28 | 39a0cc4, with [the floods'](../independent-check.md#heavy-floods) mend | **12** | 26 of 7,880 | | 79 to 108 | `v26.1 may send 100 kbit/s, and had sent 108 for 10 s`. Other limits were kept within 1% |
| 29 | fa81884 | | 3 of 7,934 | 233 to 253 | 30 to 44 | **Two viewers limited to 100 kbit/s sent 104.6 and 104.5**, and the rest kept within 1%. `clock_unsure` was never said |
| 30 | 36aaa22 | | 6 of 7,926 | | | |
| 31 | 4842e5b | **3** | 19 of 7,856 | 27 to 255 | 18, 21 | [Two viewers missed two segments each](#run-31), when the poor crowd came (C) |
| 32 | 83c2e49 | | 7 of 7,883 | 25 to 254 | 11, 27 | [One each by seven of the poor crowd](#run-32) |
| 33 | 3073a64 | | 8 of 7,851 | 38 to 259 | 17, 38 | [One each by eight of the poor crowd](#run-33) |

In runs 16 to 19, 21 to 23 and 27, all 51 viewers were seen to play the first segment after the pause. In runs 17 to 23 a separate script agreed on
bytes, order and times. No limit has ever changed, nor the plan's first 220 s, but that the origin is now stopped at 230 s. Two acts and row 9 came in
4a3b060, and promise 3 is judged with and without them. Row 10 was written after run 24; that record and the next keep it.

## Run 31

**It failed, and was not repeated.** `v10.1` and `v11.1` each skipped 167 and 168, which is 2 of the 167 owed before the first pause. Over the whole run they had 99.0% and 99.2%.
All 19 misses were of segments 166 to 169, and 10 fell on viewers who were there before the crowd.

A separate script counted the same 19. It found all 8,828 pictures in order, on time, in a playing state and with the encoder's bytes. No number was reused, and the
only gaps, of 3, 6 and 3, were where both disk and receipt were lost. Nobody went over nine segments without a picture or word of why.

**The cause is a stale reading of the cover.** The fast viewers died at 162 s, and every other uplink was full from 163. Yet all 17 aimed at two layers or more until 168, and so did 12
newcomers. From 166 to 168 those 17 received 5.1 to 6.8 Mbps, where their base is 6.8, and newcomers took 6 to 7. Most newcomers were queued only at 174 or 175.

[A likeness of that act](../../scenarios/extra/audit-crowd.toml) has become worse. Simulated, by `layermesh sim scenarios/extra/audit-crowd.toml --seed S`, for seeds 1 to 120. It is harsher than the audit: at each of these commits, every seed has a viewer under 99%.

| product | base missed, %, with a standard error of 0.03 to 0.05 |
| --- | --- |
| 36aaa22, of run 30 | 1.21 |
| the parent of c63561b | 1.23 |
| that, without the retreat to the base when several parents go quiet (`deserted`) | 1.44 |
| c63561b, which deleted that rule and 28 others | 1.58 |
| 4842e5b | 1.61 |

The rest of that step is not traced. Nor is it shown that those rules would have saved this run.

## Run 32

**It passed, at the only try,** with [that retreat put back](../rule-ablation.md). The audit's code and limits are those of run 31. Seven newcomers who share nothing each missed one of segments
168 to 172, which left them 99.06% to 99.21%; a second miss would have failed any of them. Nobody who was there before the crowd missed any.

Separate scripts counted the same 7, and found all 8,871 pictures in order, on time and with the encoder's bytes. No number was reused, and the only gaps, of 3, 7 and 3, were
where both disk and receipt were lost. One pass does not prove the mend: in the likeness 0.9 viewers a run are still under 99%.

## Run 33

**It passed, at the only try,** after one change to the tracker. The audit's code is unchanged. Eight newcomers who share 0.1 Mbps or nothing each missed one of segments 168 to 170, which left
them 99.05% to 99.15%; again, a second miss would have failed any of them.

The earlier checkers' scripts counted the same 8, and found all 8,848 pictures in order, on time and with the encoder's bytes. No number was reused, and the only gaps, of 3, 6 and 4, were
where both disk and receipt were lost.

## Promised, but not checked by the audit

The audit has no relay, ticket, TLS, browser or liar. Of the newer promises it checks only a native viewer's upload limit, and the origin's. The tests named here were read at 4842e5b, and not run.

| promise | real processes, under faults |
| --- | --- |
| A viewer outlives its relay, and goes back to the mesh. | `make test-relay`: one browser; relays killed and frozen, and UDP dropped. It looks for skips. |
| A viewer at a relay is owed all five promises. | **None** compares its bytes or times with the encoder's, or has the origin fail or the relay forge a block. A full relay's queue is tried within one process. |
| A relay puts the base first, and keeps to its upload. | **None.** `make test-relay` tries the first with no fault, and the siege asserts nothing. We found no count by the kernel. |
| HLS outlives a relay, through a cache. | `make test-relay` kills one of two. |
| Only a good ticket is served; it is renewed with no break, and lapses. | `make test` tries bad and lapsed tickets, and `make test-tickets` kills the site and skews clocks. **None** kills or freezes a node that needs tickets while viewers watch. The site's outage of two minutes is only a unit test. |
| A television's session holds at every relay, and across restarts. | **None**; a unit test. |
| Nothing is shared without consent, and under 10% is sent. | **No faults.** `make test` has a real browser, and `make bench-consent` the kernel's count, [once 10.2%](consent.md). |
| A browser keeps to the limit that its viewer chose. | **None** that we found. |
| A certificate is ordered, kept, and renewed with no break. | `make test-deb` kills the origin, and sees no second order. Renewal and failed orders are tried within one process, with **no viewer watching**. |

The rest is as of release 0.1. The rows on the time and on five beliefs are [superseded](../pause-detection.md).

| promise | made in | what stands behind it |
| --- | --- | --- |
| A segment is synced before it is acknowledged or announced. | README, ingest | The audit's disk is in memory. Under `strace`, five of five were synced, renamed and their folder synced before the `200`. [Real power cuts](../swarm.md) are the authors'. |
| Nothing acknowledged is lost; an old disk catches up. | the design, operating | Only while the disk lasts (see Method). An old *image* that nobody corrects [reuses numbers](../old-disk.md#what-is-not-guaranteed). |
| An origin with no disk and no witness exits after a minute. A second origin on a folder, or a misspelt setting, is refused. | operating | Tried ad hoc: each did so. |
| The dashboard and metrics need a token through a proxy; metrics and ingest are not on the public port. | operating | Tried ad hoc: 401 and 404. |
| One who is queued is let in as room returns. | README | Only indirectly: 20 s after the cover passes 1.25, a queued viewer's segments count as missed. |
| No input crashes a node or grows it without bound. | security | We read the core's changes from 3545051 to dbcc816, and fuzzed viewer, origin, tracker and wire for a minute each. Neither found a panic, a table without a bound, or a wrong byte. |
| A hostile minority costs quality, not the picture; and each listed defence. | security | The authors' tests. Reading found two that did not hold (G and H), and a minority that sat on manifests cost a few the picture until [that was mended](../manifest-withholding.md) (AA). |
| It works through NATs, delay and loss, and keeps to its upload. | transport, operating | `make test-netns` and the lab. The audit has none of these; see I. |
| A viewer that is unsure of the time shows nothing for four answers, six round trips and 8 s, and then takes its path to be even. | README, protocol | Scripts; see N. This replaces the promise that no passing slowness of a tracker makes a picture early, **which no longer holds**. The audit freezes one twice, but its record does not show whether a Hello waited. |
| A viewer skips, waits or says `off_air` by one of five beliefs, and after a freeze, or a silence with only the origin for a parent, may put off skips for a delay. | protocol | Rows 9 and 10 try the usual cases. The rest are scripts; see P, T and AB. |
| A parent that is slow over manifests, or refuses them, is discredited, and is the first to go. | security, protocol | Scripts and simulations; see AA. The audit has no liars. |
| A viewer that can find no path, or whose browser hides its addresses, is told so. | operating | A test of `transport`, which fails without the change. The audit has no browsers. |
| A first picture usually takes about 2 s, and 8 s in a mesh that barely carries the base. | README, operating | The lab. The audit owes the base only from 10 s after a viewer arrives. |
| A tracker is not believed about a segment that cannot have been made. | protocol | The authors' riot test; see V. |
| A false need has no bearing on a block's first copies unless most children are late, and brings no further copy to a child that takes over one and a half shares. | security | Scripts; see R, S and Y. The audit's viewers speak version 3, but none lies, and its record does not hold Needs. |
| Half of the origin's places go by length of service, and an address has one turn in a round. | security, architecture | Scripts; see Z. The audit has no liars, and too few viewers for a round to take any time. |
| Memory, disk and delay hold steady for the length of a match. | README, results | The authors' [soaks](../soak.md), the latest at 6ba0279. |
| Any change to a frame takes a new version. | protocol | Subscribe gained a byte in ba1971f, within version 1. That was before the first release; older builds cannot join newer ones. Introduction gained a flag in 26f1253, also within version 1; an older viewer reads it as nine more hours to wait. 7cff15a made it version 2. Needs made it version 3 (1a9747e), and Hello then gained a flag within that version (fcf667f), in what had been padding. |
| Limits and duties on the wire; renewed certificates; the census; browsers, video and the encoder; the swarm; every figure. | protocol, transport, operating, video, swarm, results | The authors' tests and runs alone. |

The ad hoc trials were at 22722d7, as was the fuzzing; the viewer was fuzzed again at 84df7ad and 046e965. Both tables were last compared with the
README, `operating`, `security` and the protocol's duties at 76b3a97.
