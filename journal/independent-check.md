# The independent check

Made by someone who wrote none of the product before checking it. `make audit` repeats it, as root on Linux, in six minutes.

**The latest runs, the 29th and 30th, passed at fa81884 and 36aaa22, but only just on upload.** The 28th failed, as a viewer sent 8% over its limit for 10 s. [The cause is unmended](#over-the-limit), and in those two
it came to 4.6% and about 4%, where 5% is allowed. The twelve runs before those passed.
**A stranger who poses as hundreds of the origin's children can still [cost everyone a segment in nine](#heavy-floods).** Run 15, the first to pause the feed, **failed**: a viewer that had been frozen lost 15 segments (finding L), and
two were told the wrong state (O). Both are fixed.

No run has shown a wrong byte, a wrong order, a late picture, a reused number, or a segment missing from a disk that had acknowledged
it. Up to d8a65ed the third promise was broken (findings C and E). Scripts and simulations, which try what the audit does not, leave these. AA and AB were tried at 76b3a97; Y and Z at 17fc90c; W and X at aeaf719; N, P and T at 8d1a883, by the one who mended them; and the rest at 7e84d29:

- **Mostly fixed:** parents who sit on manifests took the picture from up to 7 viewers in 900 (AA). [They are now discredited](sitters.md), and in our 16 simulations nobody fell under 99%. A viewer whose parents all turn at once still loses some segments.
- **Fixed, but for a viewer that only the origin has fed:** one whose download had all but failed reported its skips late (AB).
- **Not fixed:** at a small origin, false Needs can unseat the children who have served longest (Z).
- **Partly fixed:** false Needs for the late base still pay, and at a small origin a majority of liars can delay a base block (S and Y).
- **Partly fixed:** reconnecting [no longer buys a turn at the origin](places.md), though a new address does. Recovery is still slow when 99% of an audience vanishes (X).
- **Fixed, but for [what cannot be known](off-air.md#what-cannot-be-known):** a viewer whose every round trip is longer than a segment can still play early or late (N). One that sleeps into a pause loses what follows if nobody answers it for about a delay (P). A [later change](off-air.md#silence) spares one that had only the origin, and hears nobody at all.
- Distant viewers' taking themselves for choked (I) is mostly fixed in simulation, and **has not been rechecked on real processes**.

Findings Q, R, T, U and V are fixed. So is W, except in a tight mesh, where it is the lesser loss.

## What is promised

| | promise | made in | how the record is held to it |
| --- | --- | --- | --- |
| 1 | A viewer plays only what the origin signed, and a layer only with all below it. | the design, [security](../docs/security.md) | Each picture's hash is that of the first *n* layers of the random bytes acknowledged under its number, with their due time. |
| 2 | Segments come in order. A late one is skipped and reported, never played, and nothing stalls. | the design, [transport](../docs/transport.md) | No number is missing or repeated. A picture comes at most 100 ms late or a segment early. Within 1 s of a due time there is a report, or a viewer that cannot know of the segment says that it has no stream. One that can reach only a tracker has no such excuse. |
| 3 | While upload covers the base, each live viewer gets 99% of it on time. | the design, [lab](../docs/lab.md) | By the lab's definitions of live, owed and rightly queued, written again from their description. |
| 4 | Numbers have no gap or reuse, and nothing acknowledged is lost. An old or empty disk catches up before it answers. | the design, [ingest](../docs/ingest.md), [operating](../docs/operating.md) | Each new number is the next; it may jump only if disk and receipt were both lost. After each kill, the acknowledged bytes are on the disk. A repeat gets the same number and due time. |
| 5 | A newcomer to a full mesh gets the base or is queued. | the design | Nobody goes ten segments without a picture unless told `queued`. |
| 6 | The ingest refuses other bytes under a used name, a second encoder, wrong lengths and a wrong token. `/healthz` shows a full disk. | ingest, operating | Ten rounds of probes, most of them soon after a restart. |
| 7 | Due times are even to 0.2%, and stay in place through an outage. | ingest | Each is compared with the last, and with when the segment was ready. |
| 8 | The origin resumes under the same link, resumes by itself when space is freed, and exits 0 on SIGTERM. | operating | No process ends unasked, and an able origin accepts a segment within 10 s. |
| 9 | A pause in the feed is told as one, and costs no video. | ingest, [protocol](../docs/protocol.md#duties) | No segment is skipped before it is made. From 2 s after the last is due, each viewer that has had time to ask says `off_air`. |
| 10 | A viewer is told the state that it is in. | lab, protocol, [off-air](off-air.md#arriving-in-a-pause) | A picture comes only in `playing` or `base_only`. One that can reach only a tracker is never `off_air` while the broadcast goes on. One that arrives in a pause is not `queued` during it. |
| 11 | Each state has a reason, and it is true. | transport, [evidence](evidence.md) | The reason is one of its state's. `no_room` needs a cover under 1.40, `slow_uplink` an upload under the base, and `clock_unsure` or `no_signal` a fault, within 20 s. Nobody stays `off_air` over a segment saved on time. |
| 12 | Nobody sends more than its limit. | `--upload-mbps`, lab | By the router's count of IP bytes, within 5% over any 10 s. One that shares nothing sends under 15% of what it plays and 50 kbit/s. |

Rows 1 to 5 are the README's five. The README says that the third takes about 1.26 times the base's rate, and the audit owes it from 1.25. The faults below test the rest: killing, pausing, cutting off or restarting a node may cost time,
never a right answer. Row 4 allows the one gap that the README owns to: in run 25 the numbering skipped 3, 7 and 5, at the three restarts that lost both disk and receipt.
Row 2 is looser than the README's "never stalls": a viewer that is cut off may report its skips late, as the README's limits admit.

### Promised, but not checked by the audit

| promise | made in | what stands behind it |
| --- | --- | --- |
| A segment is synced before it is acknowledged or announced. | README, ingest | The audit's disk is in memory. Under `strace`, five of five were synced, renamed and their folder synced before the `200`. [Real power cuts](many-machines.md) are the authors'. |
| Nothing acknowledged is lost; an old disk catches up. | the design, operating | Only while the disk lasts (see Method). An old *image* that nobody corrects [reuses numbers](old-disk.md#what-is-not-guaranteed). |
| An origin with no disk and no witness exits after a minute. A second origin on a folder, or a misspelt setting, is refused. | operating | Tried by hand: each did so. |
| The dashboard and metrics need a token through a proxy; metrics and ingest are not on the public port. | operating | Tried by hand: 401 and 404. |
| One who is queued is let in as room returns. | README | Only indirectly: 20 s after the cover passes 1.25, a queued viewer's segments count as missed. |
| No input crashes a node or grows it without bound. | security | We read the core's changes from 3545051 to dbcc816, and fuzzed viewer, origin, tracker and wire for a minute each. Neither found a panic, a table without a bound, or a wrong byte. |
| A hostile minority costs quality, not the picture; and each listed defence. | security | The authors' tests. Reading found two that did not hold (G and H), and a minority that sat on manifests cost a few the picture until [that was mended](sitters.md) (AA). |
| It works through NATs, delay and loss, and keeps to its upload. | transport, operating | `make test-netns` and the lab. The audit has none of these; see I. |
| A viewer that is unsure of the time shows nothing for four answers, six round trips and 8 s, and then takes its path to be even. | README, protocol | Scripts; see N. This replaces the promise that no passing slowness of a tracker makes a picture early, **which no longer holds**. The audit freezes one twice, but its record does not show whether a Hello waited. |
| A viewer skips, waits or says `off_air` by one of five beliefs, and after a freeze, or a silence with only the origin for a parent, may put off skips for a delay. | protocol | Rows 9 and 10 try the usual cases. The rest are scripts; see P, T and AB. |
| A parent that is slow over manifests, or refuses them, is discredited, and is the first to go. | security, protocol | Scripts and simulations; see AA. The audit has no liars. |
| A viewer that can find no path, or whose browser hides its addresses, is told so. | operating | A test of `transport`, which fails without the change. The audit has no browsers. |
| A first picture usually takes about 2 s, and 8 s in a mesh that barely carries the base. | README, operating | The lab. The audit owes the base only from 10 s after a viewer arrives. |
| A tracker is not believed about a segment that cannot have been made. | protocol | The authors' riot test; see V. |
| A false need has no bearing on a block's first copies unless most children are late, and brings no further copy to a child that takes over one and a half shares. | security | Scripts; see R, S and Y. The audit's viewers speak version 3, but none lies, and its record does not hold Needs. |
| Half of the origin's places go by length of service, and an address has one turn in a round. | security, architecture | Scripts; see Z. The audit has no liars, and too few viewers for a round to take any time. |
| Memory, disk and delay hold steady for the length of a match. | README, results | The authors' [soaks](soak.md), the latest at 6ba0279. |
| Any change to a frame takes a new version. | protocol | Subscribe gained a byte in ba1971f, within version 1. That was before the first release; older builds cannot join newer ones. Introduction gained a flag in 26f1253, also within version 1; an older viewer reads it as nine more hours to wait. 7cff15a made it version 2. Needs made it version 3 (1a9747e), and Hello then gained a flag within that version (fcf667f), in what had been padding. |
| Limits and duties on the wire; renewed certificates; the census; browsers, video and the encoder; the swarm; every figure. | protocol, transport, operating, video, swarm, results | The authors' tests and runs alone. |

The trials by hand were at 22722d7, as was the fuzzing; the viewer was fuzzed again at 84df7ad and 046e965. Both tables were last compared with the README, `operating`, `security` and the protocol's duties at 76b3a97.

## Method

`internal/audit` imports only Go's standard library. Each process has a network namespace, behind a router that can cut it off. The
audit's own encoder, written from ingest.md, sends three random layers of 400 kbit/s and throws away every seventh acknowledgement.
The origin has 4 Mbps; there is a stand-alone tracker, and 21 viewers with 0.6 to 4 Mbps. Every request, answer, fault and viewer's line
goes into one record, on the audit's clock. [The plan](../internal/lab/audit/plan.go) is fixed:

| seconds | what happens |
| --- | --- |
| 12 to 34 | Viewers and the tracker are killed, frozen and restarted, and others join meanwhile. |
| 30 to 50 | The origin is killed twice. Four viewers are cut off for 12 s. |
| 54 to 75 | It comes back on an old copy of its disk, then on an empty one. The disk fills, and it is killed while the disk is full. |
| 83 to 110 | It is frozen for 10 s, then cut off for 6 s. |
| 116 to 150 | It comes back on an old copy, an old image and an empty disk, each time with an encoder that has lost its receipt. |
| 162 to 220 | The four fast viewers are killed, and thirty arrive with 0.1 Mbps or nothing, which leaves a cover of 1.0. At 190 s fast viewers return. |
| 220 to 246 | The feed pauses. The origin is restarted, a viewer and the tracker are frozen, and a newcomer arrives. |
| 258 to 302 | For 30 s three viewers can reach only the trackers, and one of those is killed. |
| 302 to 346 | Nobody can reach a tracker, and the feed pauses for 20 s, so only the origin's signed notices can say so. This buys promise 3 no allowance. |

A promise that the record never tests counts as broken. Each run also doctors its own record in twenty ways, such as one wrong hash or
one picture 101 ms late, and fails unless the checker catches each. Stalls of the audit's own timer are reported, and excuse nothing.

A segment is not owed if the origin was away for over 3 s of its delay, or if its disk was destroyed within 3 s of saving it. The
second is a real limit: **there is one disk, and an acknowledgement does not mean that any viewer has the segment.** In each run, the one
acknowledged 0.3 s before the first disk was destroyed was skipped by everyone. Its number was not used again.

## Runs

Every run is listed. No stall of 100 ms was seen in any. Runs 8 to 10 were made by the product's authors.

| run | product | result |
| --- | --- | --- |
| 1 | 9280df6 | **3 broken**: 30 of 58 viewers under 99%, with 105 of 3,550 segments missed. **6 and 8 broken** by finding A. The rest hold. |
| 2 | 9280df6, with A fixed | **3 broken**: 35 of 58, with 160 of 4,205 missed. The rest hold. |
| 3 | 37a97a5 | **3 broken**: 18 of 58, with 64 of 4,114 missed. The rest hold. |
| 4 | c42852f | **3 broken**: 25 of 58, with 91 of 4,154 missed, by findings C and E. The rest hold. |
| 5 | 9a6e759 | **3 broken**: 26 of 58, with 106 of 4,107 missed. C and E both recur. The rest hold. |
| 6 | 5e5c376 | **3 broken**: 25 of 58, with 99 of 4,139 missed. C and E both recur. The rest hold. |
| 7 | d8a65ed | **3 broken**: 21 of 58, with 88 of 4,134 missed. C and E both recur. The rest hold. |
| 8 | ba1971f | All hold. |
| 9 | 652d811 | All hold, with none of 3,989 missed. |
| 10 | 1b26b97 | All hold, with none of 3,989 missed. |
| 11 | 84df7ad | All hold, with 12 of 3,904 missed: one each by twelve of the poor crowd, 11 to 13 s after they came. The machine was busy with simulations, at low priority. |
| 12 | dbcc816 | All hold, with 22 of 3,916 missed: one each by 22 viewers, of whom 20 missed the same segment (finding C). The machine was again busy at low priority, with a load of about 50 on 32 cores. |
| 13 | 26f1253 | **2 broken**, in 1 of 10,168 checks: `34.9 s: v20.1 played 29 at -1144 ms from its due time` (finding K). The rest hold, with none of 3,912 missed. The load was 42 to 51, mostly at low priority. |
| 14 | 421d0a1 | All hold, with none of 3,981 missed. Every picture came 75 to 254 ms before it was due. The load was 46 to 49. |
| 15 | 8b75be8 | The first with the last two acts. **3, 5 and 9 broken**, all in the pause, by findings L and O. The rest hold; 17 of 6,766 were missed, 15 of them by one viewer. |
| 16 | 6f4497f | All hold, with 1 of 6,742 missed, by one of the poor crowd. Every picture came 47 to 254 ms before it was due. All 51 viewers said `off_air` through the pause, and played the first segment after it. The three stranded ones each reported 26 skips, all on time. The load was 57 at the end. |
| 17 | ccb8ef6 | Built at fb233af. All hold, with none of 6,782 missed. Every picture came 25 to 254 ms before it was due. All 51 viewers played the first segment after the pause, and the stranded ones reported every skip on time. Nobody was still queued 7 s after room returned. A second reading of the record, by a separate script, agreed on bytes, order and times. The load was 45 to 59. |
| 18 | 7b4ef4d | All hold, with 1 of 6,742 missed. Every picture came 42 to 252 ms before it was due. All 51 viewers said `off_air` in the pause, and played the first segment after it. The three stranded ones each reported 27 skips, all on time. The numbers jumped only at the three restarts that lost both disk and receipt. A separate script agreed on bytes, order and times. The load was 44 at the start and 60 at the end. |
| 19 | 7e84d29 | Built at cd9d8ff. All hold, with none of 6,750 missed. Every picture came 81 to 255 ms before it was due. All 51 viewers said `off_air` in the pause, and played the first segment after it. The three stranded ones reported 29, 30 and 30 skips, all on time. A separate script agreed on bytes, order and times. The load was 34 at the start and 50 at the end. |
| 20 | aeaf719 | All hold, with 3 of 6,852 missed. Every picture came 27 to 254 ms before it was due. A separate script agreed on bytes, order and times. The load was 18 at the start and 52 at the end. |
| 21 | 974e4ec | All hold, with 4 of 6,902 missed. Every picture came 51 to 253 ms before it was due. A separate script agreed on bytes, order and times. The load was 42 at the start and 68 at the end. |
| 22 | 17fc90c | Made because the product changed after run 21. All hold, with 3 of 6,824 missed. Every picture came 80 to 255 ms before it was due. In both runs all 51 viewers said `off_air` in the pause, and played the first segment after it. The same script agreed. The load was 43 at the start and 57 at the end. |
| 23 | 1cfe22e | Made because the product changed again. All hold, with 5 of 6,899 missed. Every picture came 42 to 260 ms before it was due. All 51 viewers said `off_air` in the pause, and played the first segment after it. Nobody was still queued 9 s after room returned. A new script agreed on bytes, order, times and numbering. The load was 42 at the start and 62 at the end. |
| 24 | 046e965 | All hold, with 2 of 6,841 missed. Every picture came 23 to 254 ms before it was due. This product had finding AB, which the audit cannot show, as it slows no link. The load was 8 at the start and 40 at the end. |
| 25 | 76b3a97 | Made once, because AB was mended. All hold, with 6 of 6,787 missed. Every picture came 35 to 254 ms before it was due. The load was 31 at the start and 48 at the end. |
| 26 | c1bd956 | All hold, with 4 of 6,692 missed. |
| 27 | 87300c1 | The first with rows 11 and 12 and the last act. All hold, with 5 of 7,910 missed. Every picture came 241 to 252 ms before it was due. All 51 viewers played the first segment after the last pause. Nobody was told `slow_uplink` or `clock_unsure`, so those are untried. |
| 28 | 39a0cc4, with the mend of [the floods](#heavy-floods) | **12 broken**: `v26.1 may send 100 kbit/s, and had sent 108 for 10 s`, with 159 in one second as a pause began. Other limits were kept within 1%. The rest hold, with 26 of 7,880 missed. The load was 79 to 108. |
| 29 | fa81884 | By a new checker, with the audit unchanged. All hold, with 3 of 7,934 missed. Every picture came 233 to 253 ms before it was due. The numbers jumped only at the three restarts that lost both disk and receipt. **Two viewers limited to 100 kbit/s sent 104.6 and 104.5**; other limits were kept within 1%. Nobody was told `clock_unsure`. The load was 30 to 44. |
| 30 | 36aaa22 | The same audit, run by the author of the last two fixes. All hold, with 6 of 7,926 missed. |

Run 1 also showed two faults in the audit. The shell's job control hung up on a frozen viewer, and the checker took an origin that had
died for one that never came back, and so *passed* promise 3. Both were mended, and a run now fails if a third of its segments are not
owed. The figures above are from the mended checker. No limit has ever changed, and nor has the plan's first 220 s, but that the origin is now stopped at 230 s.
The last two acts and row 9 came in 4a3b060. The third promise is judged both with them and without, so they buy no allowance.
Row 10 was written after run 24, and before run 25 had ended. Both records were held to it afterwards, and both keep it.

### Over the limit

A viewer's limit is hard only for blocks. The pacer counts every packet, but can repay an excess only by holding back pieces. `node.Limiter` counts frames and not UDP packets, so it never
sees acknowledgements or WebRTC's handshakes, and lets control frames run 2 s into debt. At 100 kbit/s, over 60 go on such overhead, and blocks fill the rest, so a burst of overhead has no room.
In runs 28 and 29 the worst second was the 224th, 4 s into the pause, as the viewer gained neighbours (one, and then three). It sent 159 and 133 kbit/s, of which about 18 were video.
So a busy machine is not needed. That the burst was handshakes is inferred: the record has no packets. Nothing was changed, since holding back requests could cost the base. **Row 12 may fail again.**

## Findings

**A. An origin that had recovered onto an empty disk did not remember its broadcast.** Restarted on a full disk, it exited. Restarted
without `--name`, it would have begun a new broadcast, under a new link. Fixed in ecdfafa.

**B. A frozen origin could leave the broadcast behind live for good.** A request that waited in its buffers had an out-of-date age, and
passed for a feed that had dropped and returned. This was found by reading ingest.md against the code, and the audit's freeze does not
set it off. On loopback, with 500 kB segments, a freeze of 10 s moved every later due time by 4.4 s. The origin now asks for a fresh age
after a silence, and in the same trial they did not move. Fixed in 1f4c172.

**C. A crowd that brings too little takes the base from those already watching.** Most of it is let in on a reading of the supply from
before it came, and the mesh then stays overfull for 20 s. Those under 99% in runs 1 and 2 missed nothing outside this act.
Stricter admission and quicker shedding (91c7b04) cut the misses from 105 and 160 to 64, and to 70 in run 4. That did not fix it: the segments in flight as the crowd
landed were still lost by many, those who pay their way included. Two more ideas were tried on a like act in the simulator, over six
seeds, where a mean of 20 viewers in 51 fall under 99%. With poor newcomers asking at a lower priority it was 22, and with them not
going back for segments already under way, 13. After [ba1971f](crowds.md) it did not recur in runs 8 to 11, though in run 11 some of the crowd itself missed one.

**It recurred in run 12, for one segment; a second would have broken the promise.** Segment 173, made 7.5 s after the crowd began to
arrive, was played by three newcomers and nobody else. In the second in which it was made, about three quarters of what viewers got from
the origin went to newcomers with 0.1 Mbps or nothing, and the three who got most were `queued` within 2 s. So its first copies probably went to
viewers who could not pass them on. The record does not follow blocks, so that is not proved, and one run cannot say whether dbcc816 had a part in it.

**D. `make test-netns` had stopped passing** at 2ff0e98: in 4 of 24 medians, a slow home found only 0.31 to 0.39 of its upload. It passed at
075c495 and 0076149, just before, and at 37a97a5, each run once. The low estimates match the cut in `Uplink.Choked`, which 2ff0e98
added, but that cause is not proved. `Choked` now does nothing while receipts are coming in, and c42852f passed, with medians of 1.00
to 1.04. A fault that showed in one run may yet show in another.

**E. The mesh is slow to pick up after the origin has been cut off.** In run 4, all 21 viewers skipped a segment that the origin got
2.97 s before its cut-off ended, which is only just owed. In the three viewers traced, blocks began to come again 1 to 2 s after the
network healed. Among viewers under 99% in the earlier runs, we saw one miss it. In runs 5 to 7 all 21 skipped it again.
The second or two is still lost. But the origin then spent the rest on every layer of its backlog, and now [sends the base first](seeding.md#when-the-origin-is-behind).
**It did not recur in runs 8 to 14.** Run 8 came before that change, so these runs do not prove it the cause.

**F. An honest viewer can, rarely, be taken for a flooder.** Since 5e5c376, a child with more requests open than it has earned is
served nothing for as long as it stays. An honest one keeps within that limit while both ends' counts agree, and lost or reordered
blocks only make it more cautious. But they can disagree in two ways, found by reading and not reproduced:

- A parent forgets a child that is silent for 5 s, but stays connected if that child is also its own parent. If the child wakes and
  subscribes again after an advert that it could not use, it keeps its count of deliveries, while the parent's starts from nothing.
- A child abandons a request after 3 s without telling the parent. If its requests were only held up on the way, the old and the new
  arrive together, which can exceed the limit on a young link.

Either costs that one link, until they part. The child goes on hearing heartbeats, so it may keep the useless parent.
**Fixed in 652d811**, and both are now reproduced by tests. A child starts its count again when it subscribes again, and a request that it
abandons still counts. It leaves a parent that offers nothing for 6 s while others deliver. And a real flooder, which could clear
its record by leaving and returning, now leaves with a debt of two minutes.

**G. Two parents could make a viewer skip segments that were yet to be made.** While the feed was paused, they advertised the next
manifest and never sent it. The viewer took itself for choked, and so presumed that the broadcast went on. Two scripted parents in seven
cost it 26 segments at 22722d7, and none at 3545051. Fixed in 84df7ad, where the same trial skips none. Since 2425947 a single proven parent can
instead have it say `queued` during a pause, when it should say `off_air`.

**H. A flooder could leave without its debt of two minutes**, by first filling its tab with 190 small requests. Fixed in 84df7ad.

**I. A distant viewer takes itself for choked. Mostly fixed in dbcc816, in simulation.** Two handshakes in a row of over 2 s (`slowDial`) counted as a choked uplink,
whatever the distance, and a real handshake takes over six round trips. No promise was seen to break, but it cost quality:

| | as it was (22722d7) | with `slowDial=time.Minute` |
| --- | --- | --- |
| Twelve real viewers in the homes of `make test-netns`, 400 ms apart: the median count of segments before five in a row of three layers or more, in two runs of 90 s with no skips | 32.5 and 28 | 8 and 6.5 |
| `sim` of `cup-final` with `rtt_ms = [600, 800]`, `--viewers 300 --seed 301`: efficiency | 0.418, and 3 evicted at a cover of 9 | 0.699, and none |

The named scenarios stop at 120 ms, and the model's handshake takes three round trips, so they cannot show it.

A handshake must now also take twice as long as the viewer's quickest. We repeated the simulated case; **the real viewers were not run again.**

| `cup-final`, `--viewers 300 --seed 301` | dbcc816 | with `slowDial=time.Minute` |
| --- | --- | --- |
| `rtt_ms = [600, 800]`: efficiency, and `worst_1pct` | 0.651 and 0.164 | 0.699 and 0.499 |
| `rtt_ms = [100, 900]`: the same | 0.888 and 0.732 | 0.894 and 0.974 |

None of the four has an eviction, a violation or a viewer under 99%. So the rule still costs the worst-off some quality. By our reading, the
quickest is never forgotten, so one near neighbour brings back the old rule for good. And a viewer that is choked from its first handshake now
has to learn that from its manifests, unless later ones take twice as long. The new test fails without the change, and the explorer's slice passes with it.

**J. Promises 2 and 5 can still break on an uplink of 15 kbit/s, just after an outage.** This is
[the authors' own finding](choked-uplinks.md), and we repeated it: at 84df7ad, 3 of 300 near copies of the explorer's seed 292 have a violation.
After 7cff15a [they report none](off-air.md), on the runs that they tuned on. We did not repeat that.

**K. A slow answer from the tracker makes a newcomer play early. Partly fixed in 421d0a1, and the rest in 7cff15a.**
A viewer cannot tell which leg of a round trip was slow, and so as never to be
late it assumes the way back (`clock.ahead`). If the Hello waited instead, its clock is ahead by the whole wait, less 50 ms. It also plays 250 ms
early on purpose, so a wait of over 0.8 s breaks the limit for segments of 1 s. It knew its doubt and asked again, but `play` did not wait for the answer, and the
next Hello could be up to 4 s away.

In run 13, the viewer joined at 28 s, while the tracker was frozen from 27 to 34 s. Its first picture was 1,144 ms early, which implies a wait of
0.94 s; the record does not hold Hellos. Its next was 250 ms early, as usual. Retries are timed at random, so the same act can pass or fail.
A scripted tracker that holds the fourth Hello reproduces it, **alike at dbcc816 and 26f1253**: a wait of 0.5 s passes, one of 0.95 s plays two
segments 1,151 ms early, and one of 1.5 s plays two 1,701 ms early. The bytes and their order stay right.

A newcomer whose first answer took over 0.5 s now asks again at once. While its doubt is over half a segment, it holds back its first picture, for up to half the delay
from the last answer. The same script now passes at all three waits, and the new test fails without the change. That is the evidence for the fix. Run 14 adds
little, since its record does not show whether a Hello waited. **That fix did not cover these**, each of which now has a test in `peer/clock_test.go`:

- **Trackers that fall silent again.** The viewer then starts on the vague time. With the script's tracker silent for 1, 2 or 3 s after its slow answer, and a delay of 8 s,
  all is well. Silent for 5 or 15 s, pictures are again 1,151 or 1,701 ms early.
- **Three slow answers in a row**, as on a very long or jammed path. The viewer stops asking for a better time, and plays. This and the next are by reading alone.
- **A time that turns vague later.** Only a first picture, or the first after the queue, is held back. And the bound of three is now on answers ever had, not on recent tries.
  So a viewer past its third, whose clock jumps and is then set by a slow answer, no longer asks again before its appointment, as it used to.

Findings L to P come from reading every commit from 61066ad to 6f4497f, and from run 15. Each has a script that failed.

**L. One lost Hello in a pause cost up to 29 segments. New in 7cff15a, and fixed in 6ba0279.** The viewer's belief in the pause lapsed, and it skipped at once
everything since the pause began. A freeze of 4 s could do the same. In run 15 a viewer frozen for 9 s skipped 15 segments that were yet to be made, and said `off_air` while they were shown.

**M. One bad tracker of two put a stranded viewer off air. Fixed in 6ba0279.** With the other tracker well, and the first dead or out of touch with the origin, it swung
between `off_air` and `queued`, and reported skips 8 s late.

**N. A viewer on a long path could wait for ever. New in 7cff15a, partly fixed in 6ba0279 and 0c211d7, and further in 2ead1d1.** After one round trip of 1.0 s, and the rest of 1.2 s, it had no picture in five
minutes. It now starts. But it needs four round trips in a row within a tenth of the first, and with jitter those are rare. It is told `queued` meanwhile, with room to spare, against promise 3.

| segment | round trips, drawn evenly | first picture at 6f4497f, of 20 scripted viewers: median | worst |
| --- | --- | --- | --- |
| 1 s | 1.0 to 1.5 s | 48 s | 97 s |
| 250 ms | 300 to 450 ms | 43 s | 213 s |
| 250 ms | 300 to 600 ms | 185 s | none in 10 minutes |

We checked [the second fix](off-air.md#the-time) with scripts of our own, in which the two ways are drawn apart. The delay is 8 s, and each row is 20 viewers.
*Early* is over a segment early, and *late* over 100 ms late.

| segment | round trips | at 7b4ef4d: the longest wait | at 7e84d29 |
| --- | --- | --- | --- |
| 1 s | 1.0 to 1.5 s | 63 s | 10 s |
| 1 s | the same, with a fifth lost | 103 s | 18 s |
| 250 ms | 300 to 450 ms | 57 s | 8 s |
| 250 ms | 300 to 600 ms | none in 3 minutes | 9 s |
| 250 ms | 500 to 900 ms | 166 s, 1 late | 8 s, **5 early** |
| 1 s | 2 to 3 s | 93 s, 20 late | 16 s, **13 early** |
| 1 s | 4.2 to 4.3 s | none in 3 minutes | **none in 3 minutes** |

So the wait is mended, and nobody plays late. The README owns to the early pictures, but only for a path that is always long, and **a passing spell is enough**.
If a newcomer's Hellos each wait 2.5 s for its first 12 s, and are prompt after that, 6 viewers in 10 play up to 1.28 s early; none did at 7b4ef4d. Waits of 1.8 s, or a spell
of 6 s, do no harm. That is the price of a larger gain: of 90 whose answers were held on the way back, 38 played late, and now none does. In the last row, by our reading,
each Hello is replaced by the next before its answer comes.

At 2ead1d1 the same scripts have nobody early or late in any row, and the last row plays within 26 s. The spell of 12 s misleads none of the 10. **One of 20 s still misleads all 10**, for
[nothing tells it from a long path](off-air.md#what-cannot-be-known) while it lasts; and other seeds have a few early on even paths.

**O. In a pause, a healthy viewer could take itself for choked. Fixed in 6f4497f.** No receipts come then, so two slow handshakes were enough. In run 15, while the tracker and a viewer were frozen, one dropped
its 21 children and cut its upload from 1,112 to 296 kbit/s, and it and another were told `queued`. The record does not hold handshakes; a script with slow ones does the same.

**P. A viewer that slept into a pause skipped before it asked. Partly fixed in 6f4497f and d7b2118, and further in 2ead1d1.** Frozen for 25 s, it lost 18 segments, as it did at 61066ad. It now waits half a second for a tracker.
If that first Hello is lost it still skips: 9 segments, after a freeze of 15 s. By our reading, so it does if the answer is slower, as when its socket must be opened again.

Since d7b2118 it asks for a whole delay. We froze a viewer for 2 to 45 s, from 0 to 6 s into a pause, in 24 ways, and counted those in which it skipped a segment that was yet to be made.

| on waking, with a delay of 8 s | at 7b4ef4d | at 7e84d29 |
| --- | --- | --- |
| its link is down for 1 s; 3 s; 5 s | 10; 13; 14 | 0; 0; **8** |
| its parents are gone, and each answer from the tracker takes 1 s; 2 s; 3 s | 11; 15; 15 | 0; **1**; **8** |

Those lose up to 29 segments. It retries less and less often, so a link that is back within the delay can still be too late; with a delay of 4 s, 2 s without one cost 3 of the 24.
The README owns to the first row. In the second a tracker does answer, but by our reading only the latest Hello's answer counts.

That reading was right. At 2ead1d1 every figure in the table is 0, as is that for a delay of 4 s. Nothing is lost with the link down for 7 s, or answers that take 5 s. With answers that take 7 s,
2 of the 24 lose up to 4 segments. With no answer for 9 s, which is over the delay, 15 lose up to 29, and [that cannot be helped](off-air.md#what-cannot-be-known) unless it [had only the origin, and hears nobody at all](off-air.md#silence).

We found no stampede or amplification. In the first 15 s of a pause a viewer says 5 Hellos to one tracker, or 12 among eight, and a Probe's answer is its own size and is charged for.

**Q. With no tracker, one lying parent in a pause can cost a viewer its place. New in ccb8ef6, and fixed in 7b4ef4d.** A parent that has served, and now offers a manifest that it does not send,
has the viewer say `queued`. Nothing is skipped in the pause. But `admitted` took anyone so told for a newcomer with nothing to lose, and sent it to the queue if the cover was under 1.18, not 1.13.
A scripted viewer with upload for one base layer, at a cover of 1.16, was lied to for the last 3 s of a pause. It lost 32 of the 40 segments that followed; without the lie, or without
that commit's change, it lost none. At covers of 1.22, 1.3 and 10 it lost none. It is told that it is queued, so none of the five promises breaks. The audit has no liars.
With the fix that case loses none, and nor do 192 variations of cover, parents, pause, lie and tracker, of which 100 lose some without it. The new test fails without it too.

Findings R to U are a first reader's, at fcf667f. A second ran the same scripts on the fixes.

**R. False Needs captured young blocks. New in 1a9747e, and fixed in 19f09b3.** At an origin that can send two copies, one liar among twelve children took 54% of the blocks, and
90 upper blocks in 120 never reached an honest child. It now takes 9%, and keeps 7. In all twelve cases of origin and liars, the figures are now just those of children who claim nothing.

**S. False Needs for the late base starved the upper layers. New in 1a9747e, and partly fixed in 19f09b3.** These are the blocks that never reached an honest child of the same origin, where the liars pass nothing on:

| liars, of 12 | upper, of 120: at fcf667f | at 7e84d29 | if they claim nothing | base, of 60: at fcf667f | at 7e84d29 | if they claim nothing |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 101 | 28 | 29 | 2 | 2 | 0 |
| 5 | 120 | 51 | 51 | 29 | **26** | 2 |

So the lie no longer costs upper blocks, but with five liars it still costs the base, which [needs.md](needs.md#lies) does not say. Before there were Needs, three such children kept 11 upper
blocks, whatever they claimed. With four copies, five liars in 24 keep 29 upper blocks, against 1 if they claim nothing, and no base. With fifteen, five in 90 keep nothing.
The authors reply that this script's honest children send no Needs, and that [when they do](needs.md#lies) no base is lost. The checker has not rerun that.

**T. A jump in the numbers was taken for a pause. Mostly fixed in dc9756c, and the rest in 2ead1d1.** A viewer with no parents, whose tracker truly named a segment beyond the jump, said `off_air` while the broadcast ran.
After the first fix it said `queued`, at delays of 2, 4 and 8 s. But the tracker's word counted only until that segment was due. With a delay of 2 s, four live parents as stranded as itself, and a tracker that
asks for a minute between visits, it still swung between the two, and said `off_air` for 48 s of 120. With a second tracker that had lost the origin, it swung at
every delay. Now it does in none of these, and still says `off_air` when the feed does stop.

**U. Parents that crashed together made a viewer take itself for choked. Fixed in f360527.** With two of three gone, in one timing of ten, it dismissed its child and cut its upload to a sixth.
That now happens in none of 240 runs, in which up to three of three to eight parents crash or sit on requests.

**V. One false answer from a tracker blacked a viewer out for good. Fixed in 7b99acb.** It named a segment far ahead, and the viewer skipped ahead of the broadcast from then on. The authors' riot test
showed it, once Needs were added to its stories. That test fails without the fix.

**W. After an outage, a viewer gives up base that it is owed and could have had. New in dad041e, and fixed in aeaf719 but for a tight mesh.** Under a cover of 4, it did not ask for a segment that was past 0.55 of its delay
when news came back (`lostCause` in `peer/aim.go`). The reason is that everyone would be fetching it at once, but the viewer does not know whether everyone is. A scripted one whose parents had nothing new for 7 s, and
then everything, skipped up to 3 segments that were not yet due, and 10 after 26 s of a delay of 30 s. Without that commit it skipped none.

We then simulated 100 viewers for 70 s, scored from 25 s, with layers of 400, 500 and 700 kbit/s, an origin of 8 Mbit/s, and round trips of 20 to 120 ms. The origin crashes at 39.95 s.
Each row is seeds 1 to 4: the mean `base_on_time`, and the viewers under 99%, of 400.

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

So the rule did its job at a cover of 1.7, and from 2.5 up did only harm. It now applies only under 1.7. From 2.1 up, every run gives just what it does without the rule; at 1.7, the gain after the longer crash is kept.
Cutting off 85% of 600 viewers for 8 s, at a cover of 2.3, cost the rest a little more with it (0.99955), and no longer does (0.99967). A viewer in a tight mesh still leaves those segments, even if it alone was cut off.
With or without the rule, **a crash of 3 s can leave viewers under 99% if the delay is 6 s or less**. The explorer cannot see that, since it owes no base in a run with a crash and a delay under 8 s.

**X. One chance of the origin in a round does not bind a liar who knows of it, and has a price. New in 715f514, and [partly fixed](places.md) in 974e4ec.** The tracker keeps the limit in its entry for a visitor, and drops that entry
when the visitor's socket closes, or when it claims a feeble upload. With a round of 100 s, a scripted liar who asks each second for a minute is sent to the origin once. If it reconnects or says
one feeble Hello between tries, it is sent 60 times, as it was before the change. The origin's own limits on who may displace a child still apply.

The price is that an honest viewer must wait for its round, even if the origin has no children left. We simulated one layer of 400 kbit/s, uploads of 1.0 to 1.6 Mbit/s, an origin of 4 Mbit/s and a delay of 8 s.
Most viewers crash at 25 s. This is the mean `base_on_time` of the rest, from 30 s to 90 s:

| viewers | who stay | seeds | without 715f514 | at aeaf719 |
| --- | --- | --- | --- | --- |
| 8,000 | 800 | 1 to 8 | 0.993 | 0.991 |
| 8,000 | 80 | 1 to 4 | 0.769 | **0.726** |
| 24,000 | 79 | 1 | 0.438 | **0.328** |

The first row is within the spread of its seeds; in the second, every seed is worse. Either way, **so great a loss breaks the third promise for a while**, at a cover of 3.3.
A scripted tracker shows the wait. With 100 left of 10,000, the twelfth referral comes after 9 s, not 2 s; with a tenth left, it is no later. If 2,000 have all been asking every 3 s for two minutes, even the first takes 20 s.
By our reading a restart is safe: the origin's former children redial it with no referral, and a tracker that restarts forgets the limit. A real tracker also forgets all but its latest 4,096 visitors, and the simulator's does not.
So on sockets a larger audience should wait less than these figures say. We have not tried that.

## From 4410f7e to 17fc90c

A new reader went through the core's changes, and **found no wrong answer, panic or table without a bound.** The audit, the score, the explorer and the scenarios
are as they were at aeaf719. The README's five promises are still rows 1 to 5. These are what an attacker can still do; each is a denial of service.

**Y. Liars who claim to be late capture the young base. New in 88f70d2, and narrowed in e7ceb6a.** The origin favoured late children once they were half of all, and half
is just what newcomers can take. Claiming a late manifest was enough. It now takes more than half, and a block. This is the liars' part of the base sent in a segment's first 2 s, in a script:

| liars, of 90 children | claiming nothing | claiming to be late |
| --- | --- | --- |
| 45, at 974e4ec | 0.49 | **0.83** |
| 45, at 17fc90c | 0.49 | 0.49 |
| 46, at 17fc90c | 0.50 | **0.86** |

So one more place, or one honest child that is late, still sets it off. With 90 children every base block reached an honest one by half of its delay. With 7 liars of 12 who claim all of
the base, 12 blocks of about 175 had not with 2 s left. In simulations of 1,000 viewers at 974e4ec, with 20% and 40% of them black holes that told this lie and the tracker's turns off, the rule cost nothing.

**Z. Newcomers can unseat the origin's seniors by slander. Not fixed.** A child's standing falls with doubt, and doubt rests on the others' Needs. In a script, liars took the places that turn over, and claimed to need
whatever had been offered only to honest children. At an origin of 12 places, the honest fell from 6 to 2 in 210 s if they had served a minute, and to 5 in 300 s if they had served ten. Of 90 places they kept 50 after 300 s.

**AA. One parent can keep a viewer from every handshake. Partly fixed in 1cfe22e (see [below](#the-rule-against-sitting-on-manifests)), and then in another way: see [sitters.md](sitters.md).** It serves blocks, offers the next manifest, and never sends it. That makes it a witness to a choked uplink, over and over. One witness
already stopped a viewer from dialling, and since 6b6a2ca it stops it answering too. In a script with five parents, the viewer refused strangers 99% of the time, kept the liar, and played on.
None of the lab's liars does this, so we had `forge` send no manifests. These are 1,000 viewers of `hostile`'s honest classes, one in ten of them such a liar, for 110 s, on seeds 1 and 2:

| product | efficiency | viewers under 99% of the base |
| --- | --- | --- |
| 4410f7e | 0.83, 0.81 | **2, 4** |
| 974e4ec | 0.92, 0.85 | **4, 1** |
| 974e4ec without 6b6a2ca | 0.83, 0.82 | **2, 1** |

So the harm is older than that commit, and two seeds do not show that the commit adds to it. It is a hostile minority that does cost a few the picture.

**Smaller things.** Since 4641a2b, a receipt can end the wait for a full uplink to drain. One child of 13 that denies all delay now has its parent overrate its upload by up to 1.5 times, not 1.06.
The queue reached 540 ms, not 256, and was over 300 ms for 1% of the time at worst. No script got it past a stated limit by over 1%. By reading, a base block's age is priced by the newest manifest, so the last few before a pause stay dear.

| test | verdict |
| --- | --- |
| The helper `answerSlowly` (2ead1d1) | **As strict.** The old form waits for ever on the new code. We broke the clock in eleven ways, at both commits, and every test that caught one before still does. One edit passes at both: taking `closest` from the latest answer alone. |
| Liars that take every place (974e4ec) | Stricter about places: four newcomers must keep one, not one. It alone catches `fastDivisor` at 3. It asks for four blocks among them, not one for each. The old form still passes, and failed by chance on 5 of 30 other seeds; the new one failed on 1. |
| Coming back often (974e4ec) | Stricter in its two new tricks, which fail without the fix. But **it promises less**: others now want all six referrals a second. With five wanted the liar is referred 26 times in 60, and the old form fails with 55. That is the design, and the next test requires it. |
| False Needs cannot keep the base (b3b6986) | New, and fails without either defence. But **its name is true of its seed, not of the origin**: on 13 of 30 other seeds a base block never reaches an honest child, in 12 of them among the first 13 segments. With six liars it fails on its own seed. |
| A passing spell of slow answers (2ead1d1) | New. It passes on the old code, so it guards only that commit: it fails without `settlingTrips`, or if the asking stops at twelve. Its bound on Hellos passes without `doubtDivisor`. |
| Liars who never tire (974e4ec) | New, and fails without the seniors, the turns or the fair sample. Its liars send no Needs; see Z. |
| Young base favours late children (e7ceb6a) | New, passes on 30 other seeds, and fails without the rule, the strict majority, or the need for a block. |
| The other nine new ones, of `peer`, `supply` and `tracker` | Each fails on the code of 4410f7e. |

No test of its own package fails without these: either use of the gauge's `draining`, its two guards against liars, doubt in a child's standing, or any of 6b6a2ca, e347271, cb41364, 7b306cc, 29f5a71 and c710a79.
We did not try whether the simulated tests notice.

*Since then, by their author, and [checked below](#from-a3909a5-to-76b3a97):* a36cbe6 and be85a1e add a test for each of those but 6b6a2ca, which fails with its fix taken out. The lost base blocks were
[a fault of the origin's ranking](needs.md#a-base-block-that-liars-have-swallowed), mended in be85a1e and 6761521, and that test now runs 32 seeds, its old one among them, with five, six and seven liars.
**Y and Z are not fixed.** At be85a1e, 46 liars of 90 still got 0.86 of the young base, and slander still left the honest 3 places of 12 after 300 s.

## The rule against sitting on manifests

*This rule has since been removed, and [sitters.md](sitters.md) says what took its place.*

1cfe22e, the only change to the product since 17fc90c, shuns a parent that twice sends a block asked for over a second after a manifest that it has left unsent. A new reader checked it. **It restores the
audience's quality against that liar, but does not mend the third promise (AA).** These are the simulations of AA, one run of each; the skips are honest viewers', in the last minute.

| seeds | | efficiency | viewers under 99% of the base, by seed | skips | most by one viewer |
| --- | --- | --- | --- | --- | --- |
| 1 to 3, tuned on and run by its author | before | | 4, 1, 3 | | |
| | after | | 0, 2, 0 | | |
| 11 to 20, untuned | before | 0.80 to 0.95 | 3, 1, 3, 0, 3, 3, 2, 1, 3, 1 | 536 | 58 |
| | after | 1.00 to 1.04 | 0, **7**, 0, 1, 0, 1, **5**, 1, 0, 0 | 388 | 51 |

Seeds 11 and 12 were chosen first, and the rest added because they disagreed. With 20 viewers before and 15 after, and three seeds worse, ten seeds do not show a gain in the base. Efficiency can pass 1 because these liars serve good blocks.

**What is left is an eclipse.** At 376 of the 388 skips, every parent of the viewer was a liar, and at 360 it believed itself choked, and so blamed none of them. With no manifest it asks for no block, and the rule needs a block. It was so before, too (505 of 536).

**A liar can get round it.** In a script of a minute with one liar among five parents, the viewer played on, and refused strangers for this much of the time:

| the liar | before | after |
| --- | --- | --- |
| sends no manifest | 99% | 6%; shunned in 4 s |
| also sends one byte, unasked, as an old segment's manifest, twice a second | 99% | **99%**; kept |
| refuses each manifest after 0.9 s | 50% | **50%**; kept |

The second works because any Piece that calls itself a manifest clears the first offence, before it is checked or matched to a request.

**It can shun an honest parent, but should seldom.** None of 170,934 shunnings in the ten runs was of one, though that network loses nothing. Its author found the records of the explorer's seeds 1 to 100, and of `hostile` and `rough` at 500
viewers, unchanged to the byte. But a first offence never expires: in a script, a parent whose answer was lost twice, a minute apart with no manifest from it between, was shunned. On WebRTC, by reading alone, that could come of two things. Manifests and blocks travel on separate
channels, so blocks can pass a manifest whose packet is lost again and again, though a second offence needs that to last over 2 s. And a node whose limiter is 2 s in debt drops manifests and requests, while it queues blocks. The cost is one parent, for two minutes. The audit has no packet loss outside its cuts, and does not record shunning.

**Its test is sound, but narrow.** It fails without the rule. A first form, never committed, shunned at one offence: its author measured 0, 0, 0, but it shunned honest parents after an outage. The test of a choked viewer catches that form, and one that counts the same request twice.
The tests of `peer` all pass with no allowance for loss or distance, or if a manifest never clears an offence.

## From a3909a5 to 76b3a97

A new reader read every change to the product in this span. It found no panic and no wrong byte, and one broken promise.

**AB. A viewer whose download had all but failed reported its skips late. New in 95430c7, and fixed in 76b3a97.** That commit had a viewer that hears nobody for 2.5 s [stop skipping](off-air.md#silence), since it is probably
cut off. But one behind a very slow download is still connected, and owes its skips. We took `rough` on seed 1 for 90 s, with a ramp of 10 s, and replaced its events with one `throttle` of 25 s at 30 s. These are the violations:

| viewers, and the part throttled | download factor | a3909a5 | 046e965 | with the fix |
| --- | --- | --- | --- | --- |
| 150, and 40% | 0.005; 0.003; 0.002 | 0 | **12; 56; 133** | 0 |
| 60, and 20% | 0.001; 0.0002 | 0 | **38; 148** | 0 |
| the same, with the upload cut alike | 0.001 | 0 | **140**, up to 21 s late | 0 |

A factor of 0.01 did no harm. The rule now holds only for a viewer that nobody but the origin has fed. By reading, such a viewer can still be misled, though audiences of 1, 2 and 5, all throttled, had no violation.
The reader proposed the fix and wrote its test, which fails without it. Five other odd scenarios had no violation at a3909a5 or 046e965: long paths, heavy loss, choked uplinks, and crowds with segments of 250 ms and of 4 s.

**AA, again.** We ran the experiment of [sitters.md](sitters.md) on the product of 76b3a97, with seeds 31 and 32, which nobody had tuned on. That is both audiences and every trick but *late*: 16 runs. None had a violation or
an honest viewer under 99%. The tricks are their author's, and we tried no new one.

We ran the old form of each changed test on the new code, and took each fix out in turn:

| test | verdict |
| --- | --- |
| A parent that sits on manifests is shunned (removed) | The old form fails, only because nobody is shunned now. Its replacement is **stricter in what the viewer gets**: it has three tricks, not one, and a stranger must be let in at every moment from 4 s to 60 s, not just at 8 s. It no longer requires that the liar goes, unless there is a parent too many. |
| The four tests of sitters | Each fails at a3909a5. We took out eleven parts of the new rule, and the tests of `peer` catch nine. "A parent too many" passed without its rule as first committed, and fails without it since b02e585. The explorer's slice catches neither of the other two. The reader added a test for one, that an answer which may be to an abandoned request is not timed. **The other has no test**: that a witness who is then discredited no longer counts. |
| False Needs cannot keep the base | Stricter in what it asks: the old story, seed and limit are among its 192 runs, and the old form passes. Only its new stories of seven liars have a looser limit. It passes on 200 other seeds, and fails without either new rule. But **it guards less**: it now passes without doubt, or if a greedy child's needs are counted, since the new rules save the base anyway. Other tests catch the first. None caught the second, so the reader added one. The bound on offers is caught only by the explorer's slice. |
| A viewer that arrives before the broadcast | As strict. Only its setup moved, the assertions are the same, and the old form passes. It and the new test beside it catch each of the three parts of 2127658 that we took out. |
| A viewer that hears nobody as a pause begins (76b3a97) | **Eased, and rightly**: it lost its case of a viewer with other viewers for parents, whose reprieve was the cause of AB. The README again owns to that loss. The fix also left two nearby tests short of the rule that they were for, so the reader gave them the origin for a parent. |
| A poor corner; two parents who lie | The same steps and assertions, in shared helpers. The old forms pass. |
| New tests of earlier fixes (a36cbe6, be85a1e) | The six of `peer`, the two of the gauge's draining and the one of standing each fail with their fix out. We did not try the gauge's two of liars. |

## Heavy floods

Real, in a network namespace: `make floods`, whose test takes others by `-floods`. It has 30 viewers and an origin of 60 Mbps with TLS. Each flood lasts 26 s and writes up to
10 Mbps; with the kernel's acknowledgements, fragments came to 27. No segment was ever saved late. The table has the base segments skipped, of about 780.

| flood | from 100 addresses, at c1bd956 | from 1, mended | from 100, mended, at a load of 79 to 127 on 32 cores |
| --- | --- | --- | --- |
| slow headers and bodies; downloads; TLS hellos; WebSocket fragments and pings | 0 | 0 | 0 |
| offers that lead nowhere, to every node | 0 | 0 | **5** |
| junk STUN and DTLS, with 600 connections | 0 | 0 | **5** |
| authentic ICE checks, during downloads | **540**, and no picture for the newcomer | 0 | 0 |
| goodbyes and returns; once mended, during downloads | 0 | 0 | **5** |
| 200 idle children, with Needs, Requests, Riders and fragments | **30** | **30** | |
| 400 of them | | **30** | |
| 400 that falsely need the base | | **480**, and no picture for the newcomer | |
| 600 children that take all and pass on nothing | 0 | 0 | |

- **Mended:** the reserve of upload held against TCP alone. Downloads took the 48 Mbps that may be lent, and answers to checks another 16, which left seeding 0.5.
  Now UDP that is not video comes out of what is lent, and checks are rationed. The origin also ignored Riders, against the protocol.
- **Mended after the table:** idle children made a fair share so small that honest ones passed for gluttons, and their Needs went unheard. With 400 from one address,
  idle ones now cost no skip, and those with false Needs 90. Believing every need of a block that had never left, and not only of the base, failed two of the explorer's seeds.
- **Not mended:** false Needs, and a crowd of downloads. [security.md](../docs/security.md#not-defended) has both. The downloads pass above only because
  their addresses were already known to be heavy: in one run from 100 new ones, the newcomer got 503 and had no picture in 10 s.
- The fives are single skips of single viewers. We suspect the busy machine, and have not shown it.
- `make kick-off` **fails** at 39a0cc4, with the mend and without: the origin sent 60.2 and 60.3 Mbps for 5 s. All 66,000 were introduced, and no base was missed.

## Tests that their own authors had changed

The attack on the census was eased in d2aaec9, to allow twice the census's own margin. **That hid a wrong answer**: the guide said that the count is exact up to 2,000, and
131 read as 139. Any margin would have done, too. 250c8e8 mended the census and restored the check. A count of nobody still passed, as did a lone tracker, which shows none, so
it is now bounded from below too, and not claimed for a lone tracker. Two stricter forms failed, each once: they wanted reports at once, and then from 10 s on.
But the census rightly says "unknown" while all are joining, and when 100 liars of 107 fall silent.

A second reader checked that, and two changes to the lab, at fa81884:

| change | verdict |
| --- | --- |
| The census under attack (7c58d57) | Stricter than any form before 6cabdcb: the upper bounds are the first ones, and a lone tracker had passed only by showing nothing. But it is **weaker than 6cabdcb, by more than its reason needs**. One report at any time now passes, and with one liar that came in the first second. A lone liar who blanked the figure from then on would pass; in our one run it stayed known. With 100 liars it was unknown for the last 5 readings of 16, as the guide allows. |
| A simulated viewer's return to a tracker (39a0cc4) | As strict: no limit changed, and the slice gained a seed. The model is kinder, but rightly, as the real tracker also replaces an old socket. Its new test fails without it. |
| The busiest simulated second (ec861e2) | As strict: no limit changed, and no byte goes uncounted. It only stops several seconds' sending from being counted as one. Its new test fails without it. |

After 76b3a97, the browser's test of an origin that restarts passed once and then **failed once**. It waited for a skip or `off_air`, but since 95430c7 a viewer alone with a dead origin
guesses no skips, and says `queued`. A second reader agreed that the test was at fault. Its replacement also accepts `queued`, if the video has run out since the kill, which was
that reader's condition for calling it as strict. It asks more of the return: new frames, two new segments, and a state that allows a picture.

From cd9d8ff to aeaf719, one test was added, of the tracker's limit; it does not try the ways round it (X). The checker then wrote these two (135b885):

| test | verdict |
| --- | --- |
| False Needs win little more than a fair share | Replaces "False Needs buy little", below, and is stricter. Three liars of twelve get 0.27 of the blocks by needing the newest segment, and 0.42 by needing those nearly due. Each half of 19f09b3, taken out, fails one case (0.48 and 0.51), on each of 30 seeds. It still passes if only one of the two places that disbelieve a greedy child is taken out. |
| Only a tight mesh leaves the oldest segments | New. It fails at covers of 2 and 3.5 without aeaf719, and at 1.5 without the rule. |

A second reader repeated those edits at 8d1a883, on the tests' own seeds, and got the same figures and the same failures. **Both tests are sound, and each fails without its defence.**
The first's limit of 0.47 for the segments nearly due records what liars still win (S), and is well over their fair 0.25. The second does not bound how much a tight mesh leaves: it
passes with `lostCause` at 0.

From 7b4ef4d to cd9d8ff, the audit and the explorer's thresholds did not change. Two readers checked these:

| test | verdict |
| --- | --- |
| The score's audit of departures, on viewers who tie for fastest (e52c6e6, 7e84d29) | The first form was **weaker** than the one that it replaced: a slower leaver could stand in for a faster one who stayed. The second is sound. On 60,000 random audiences, we held each form to whether any true choice of the fastest would pass. The old one (305229b) wrongly failed 7,046, the first wrongly passed 1,666, and the second errs on none. So it passes more than the old one, but only records that are right; with no ties the two agree. No test of the score covers ties. |
| False Needs buy little (cd9d8ff) | New, and fails without 19f09b3, but **it guards little**. It passes if either half of that fix is taken out, and its case of segments nearly due passes without both. It has since been replaced. |
| A jump in the numbers; parents that crash together (cd9d8ff) | New, and each fails without its fix. |
| A long path; sleeping into a pause (0c211d7, d7b2118) | New. Both of the clock's, and the one of sleeping, fail at 7b4ef4d. The last is named for an answer within a delay, but tries at most 4 s of 8; see P. |
| A ripe block is sent again (7b99acb) | **Eased**, from three more copies to two, in a commit that does not mention it. It failed as first committed, in 1a9747e, and that form still fails, so no regression is hidden. It still requires that the needed block is sent again, and the other not. |
| The riot (1a9747e, 7b99acb) | Stricter: twelve stories, not one, and Needs among them. It found V. |
| The helper that answers a Hello slowly (d125724) | As strict as before. |
| The explorer's slice (cd9d8ff) | Stricter: four more seeds that once failed. |

Two earlier changes were checked by a second reader:

| test | verdict |
| --- | --- |
| The explorer's draw, which brings in a viewer if nobody stays (f4b501f) | At least as strict. We ran both forms of the 16 scenarios that differ in seeds 1 to 7,000. Each keeps every viewer and fault, and gains one viewer. Fourteen pass both ways, with the same least cover, and now have a recovery to show. Seeds 2280 and 2775 had failed only for having too few segments to score, and now pass. |
| A feed that stops (ccb8ef6) | Stricter than at 61066ad. No skip is allowed while the parents live. The last two may be skipped only where a parent dies, which the old form did not try. |
| A parent that speaks of newer segments (ccb8ef6) | Stricter than none, but **not the whole of the old test**. It has the old steps and assertions with no tracker, and fails without the change. With a live tracker it requires the opposite of the old form, and rightly: the pause is true. If a tracker confirms the pause and then dies, the viewer stays `off_air` whatever a parent offers, as we saw for a minute; no test covers that. The tests of `peer` also pass if any parent's bare offer is believed. |

Those before them:

| test | verdict |
| --- | --- |
| The origin killed at random, rewritten after it passed without testing anything | The first version was never committed. This one does test: 27 of its 40 kills fell in a write. But it compared only at the end, when retries had hidden any segment announced unsaved; an origin edited to log its announcements before saving passed. It now looks after each kill, catches that edit, and fails if no kill falls in a write (4ce6ff4). |
| A browser beside a corrupting peer, which had dropped `FromPeers == 0` | It was weaker. That check cannot come back as it was: the vandal spares short blocks and padding, and 1,045 good bytes were rightly accepted. Spoiling those too gets it shunned before it spoils anything playable. The test now requires that no more is accepted than was spared. |
| `make test-netns`, once `upload_kbps` included WebRTC's overhead | The sum is the fair thing to compare with a shaped uplink, but it is **an easier test than the one that had failed**: without its overhead, the 600 kbit/s home reads 0.72. Nothing bounded the part added. Now it is bounded, and both figures are logged. |
| The score's audit of departures, which rounds an event's time | Sound. It rounds to the millisecond as the plan does, and moves no limit. |
| Twenty viewers, each allowed two skips | Weaker than the promise, which allows one in so short a run. It now allows one, and passed with none. |
| The fault explorer's thresholds | **Weaker than promise 3**, as lab.md discloses. It owes the base from a cover of 2, where the score does from 1.25, and not at all in a run with an origin crash and a delay under 8 s. At 1f4c172, 4 of seeds 1 to 200 fail; with `ampleCover` at 1.25, 11 do. Left as it is, so that its counts stay comparable. A clean seed does not show promise 3 below a cover of 2. |
| The upload gauge's tests and the full downlink's, made strict again (d136eb6) | Stricter than any committed form. The rescued block no longer needs most of its layer in, and the cases of a lying child and of few children keep the others' bounds. Those bound the median; we also sampled a minute with the liar, and the least estimate was 0.99 of the truth. |
| The contacts test, eased in bb3ea70 and restored in 8939b62 | As strict as before: the assertion is the first one, to the letter. |
| The browser tests' network, without IPv6 addresses (06b702a) | Sound. No assertion or limit changed. They do not try an address appearing while a page loads. |
| The scheduler's cases, when three mechanisms were removed (825c3a0) | One case is gone, with the mechanism that it tested, so a viewer may now ask for a layer that it cannot finish. One is new, for the base from the origin. The rest are unchanged. |
| Four audiences in `make test` (dc23806) | New, and eases nothing. Each limit taken from `targets.txt` is unchanged, and any violation fails it. It has 150 viewers for half the time, and omits three targets: `cup-final`'s worst 10 s and median join, and `herd`'s worst 1%. |
| A slice of the fault explorer in `make test` (dc23806) | New, with the explorer's own thresholds. But **its ten seeds stop just before one that fails**: of seeds 11 to 30 at 9a6e759, 11 does, with an efficiency of 0.35 after healing. It guards against regressions, and does not show that the search is clean. |

From 61066ad to 6f4497f, the explorer, the score and the scenarios did not change. We ran the old form of each of these tests on the new code:

| test | verdict |
| --- | --- |
| A feed that stops | Stricter in most ways: four cases, two minutes, and no state but `off_air`. But it now lets the last two segments be skipped, even if only the encoder stops. The old form passes. |
| An answer that waited at a frozen tracker | Stricter: the same waits, on either leg, with silences after. The old form passes. |
| A newcomer whose parents are as new | The same assertions, with the newest segment in place of the flag. Read, not run: the flag is gone. |
| The last of many parents is no witness (removed) | The old form fails, and rightly: it required skips in a true pause. The stranded viewer's test replaces it, and is stricter. |
| A parent that speaks of newer segments (removed) | The old form fails. Its replacement needs a tracker or a choke, so it is **weaker where every tracker is silent**: the viewer then stays `off_air`, as [off-air.md](off-air.md) admits. |
| A flood at top priority, whose honest children now send receipts | Sound. The old form fails, with 14 to 16 blocks of 20, but its children never sent the receipts that the protocol asks for. The limits are the same, and it fails under the same two edits to the defence as the old one did. |

From 26f1253 to 421d0a1, that last commit is the only change to the product or its tests. It adds one test and alters none, and the explorer's slice passes with it.

From dbcc816 to 26f1253, that last commit is the only change to the product or its tests, apart from a package comment. It has the tracker say whether
the broadcast is on, and adds one test and alters none. The test fails without the viewer's half of the change, but the tests of `tracker`, `wire` and `peer`
all pass with a tracker that never sets the flag. The explorer's seed 4389 has two violations before it, and none after. The flag decides only what a viewer
with no manifest is told. It [rests on any one viewer's word](../docs/security.md#not-defended), and outlasts the last reported picture by 20 s, so an honest newcomer
early in an outage can also be told `joining` and then `queued`, not `off_air`, until a tracker tells it otherwise. ([Since mended](off-air.md#arriving-in-a-pause).)

From 84df7ad to dbcc816, that last commit is the only change to the product or its tests. It adds one test and alters none.

From 3545051 to 84df7ad, **no limit, timing, workload or seed of a fault test was eased, and no assertion was lost.** The audit, the score, the
liars and the scenarios did not change, nor did the explorer's thresholds or draws. The core's older tests only gained cases. These did change:

| test | verdict |
| --- | --- |
| The explorer's slice (d2c02c2) | Stricter: seeds 1 to 18, not 10, and four that once failed. It is still chosen to pass. Seeds 19 to 30 were clean at 22722d7. |
| A return from the queue, added in this span and rewritten twice (ba515c9, ef7c958) | The last form tells a different story, and no longer sends the viewer back to the queue. But it hides no failure: both earlier forms pass at 22722d7. |
| The shaped uplinks of `make test-netns` | The burst now grows with the rate, but only above 8 Mbit/s, and that test's fastest home has 5. |
| A half-renewed certificate; the swarm's packets | Moved, with their assertions. The first now checks which certificate is served. |
| The solver's random rounds | They no longer draw a `Speed`, which has no effect without `Haste`. So the rounds differ, and the assertions do not. |
