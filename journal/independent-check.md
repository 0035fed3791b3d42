# The independent check

**Decided.** The promises are checked from outside, by models that did not write the code. `make audit` puts real processes through 58 plans of
faults, with a checker that shares no code with them. Reviewing models read each change, attack it with scripts, and check every test that its own author
changed.

**Where it stands.** [docs/promises.md](../docs/promises.md) says what checks each promise, and [the runs](runs/promises.md) have the verdicts. Up to f5c650e the audit had one plan, which passed
while a wider check found 29 promises broken: it tried too few kinds of fault, and excused a late skip behind a partition and a segment lost with its
disk. It now has the faults that showed those bugs, and neither excuse. The [findings](#findings) below are from before then.

## What is promised

| | promise | made in | how the record is held to it |
| --- | --- | --- | --- |
| 1 | A viewer plays only what the origin signed, and a layer only with all below it. | the design, [security](../docs/developers/security.md) | Each picture's hash is that of the first *n* layers of the random bytes acknowledged under its number, with their due time. |
| 2 | Segments come in order. A late one is skipped and reported, never played, and nothing stalls. | the design, [transport](../docs/developers/transport.md) | No number is missing or repeated. A picture is chosen by its due time and read within 100 ms of it, and nothing is reported over a segment early. Within 1 s of each due time there is a picture, a skip or a `missed`, however the viewer is cut off. Only a frozen one is excused, and one that says it has no stream while the origin is away. |
| 3 | While upload covers the base, each live viewer gets 99% of it on time. | the design, [lab](../docs/developers/lab.md) | By the lab's definitions of live, owed and rightly queued, written again from their description. |
| 4 | Numbers have no gap or reuse, and nothing acknowledged is lost. An old or empty disk catches up before it answers. | the design, [ingest](../docs/developers/ingest.md), [operating](../docs/operators/operating.md) | Each new number is the next; it may jump only if the only disk was lost, or by as many as the encoder says it dropped. After each kill or power cut, the acknowledged bytes are on the disk. One whose disk is lost is still played, if its encoder lives. A repeat gets the same number and due time. |
| 5 | A newcomer to a full mesh gets the base or is queued. | the design | Nobody goes ten segments without a picture unless told `queued`. |
| 6 | The ingest refuses other bytes under a used name, a second encoder, wrong lengths and a wrong token. `/healthz` shows a full disk. | ingest, operating | Ten rounds of probes, most of them soon after a restart. |
| 7 | Due times are even to 0.2%, and stay in place through an outage. | ingest | Each is compared with the last, and with when the segment was ready. |
| 8 | The origin resumes under the same link, resumes by itself when space is freed, and exits 0 on SIGTERM. | operating | No process ends unasked, and an able origin accepts a segment within 10 s. A group with a majority accepts each within 3 s. |
| 9 | A pause in the feed is told as one, and costs no video. | ingest, [protocol](../docs/developers/protocol.md#duties) | No segment is skipped before it is made. From 2 s after the last is due, each viewer that has had time to ask says `off_air`, while the origin is up. |
| 10 | A viewer is told the state that it is in. | lab, protocol, [pauses](pause-detection.md) | A picture comes only in `playing` or `base_only`. One that can reach only a tracker is never `off_air` while the broadcast goes on. One that arrives in a pause is not `queued` during it. |
| 11 | Each state has a reason, and it is true. | transport, [pauses](pause-detection.md) | The reason is one of its state's. `no_room` needs a cover under 1.40, `slow_uplink` an upload under the base, and `clock_unsure` or `no_signal` a fault, within 20 s. Nobody stays `off_air` over a segment saved on time. |
| 12 | Nobody sends more than its limit. | `--upload-mbps`, lab | By the router's count of IP bytes, within 5% over any 10 s. One that shares nothing sends under 15% of what it plays and 50 kbit/s. |
| 13 | Newcomers cost those who were there first at most two segments. | README | Counted while those alone would have had a cover of 1.40. |
| 14 | Of two origins with one key and name, one gives way. | operating | Half a minute after viewers know of both, they do not both say `on_air`. |
| 15 | What `watch` reports as played is written, and a recording is never lost. | [video](../docs/operators/video.md) | ffprobe counts the pictures that came out. |
| 16 | A relay that lacks the stream says so. | [relays](../docs/operators/relays.md) | Its `/healthz`, with a download too slow for the base. |
| 17 | An offer from outside draws no probe of a private address. | security | Each node's kernel counts the probes. Those of a public address show that the offers were heard. |
| 18 | The page fetches and shares only when asked, under its policy. | [embedding](../docs/developers/embedding.md) | The site's log, the router's count of packets, and Chromium's reports. |
| 19 | HLS has the encoder's pictures, the same from each relay, and outlives one. | relays | Pieces of the pictures are looked for in each segment, and no number may be missing. |
| 20 | Only a valid ticket is served. | [tickets](../docs/operators/tickets.md) | No picture for the unpaid or an edited link, nor a delay after a ticket ends; `403` for a playlist with no right. |
| 21 | The operator's figures are true, and private. | operating | `/metrics` against the processes alive, once the census has had time. |
| 22 | With no origin, viewers say that they have no signal. | protocol, [group](../docs/operators/group.md) | From 10 s into an outage until its end, the reason is `no_signal`. |
| 23 | A member says that it is well only when it has a majority, and has caught up. | group | Its `/healthz`, twice a second. A 200 is never behind what was acknowledged when it lost its disk, nor behind for a second, nor given 3 s after the majority went. |
| 24 | Nothing is acknowledged without a majority. | group | No segment is both made and acknowledged while the plan has left none. |
| 25 | Servers can be changed in mid-match, and an unsafe change is refused. | group | The exit status of each `layermesh group`, and all the other rows meanwhile. |

Rows 1 to 5 are the README's five. Row 3 is owed from a cover of 1.25, where release 0.1 needed about 1.26. Row 4 lets one origin jump after a lost disk, and notes each jump. A group may not.
The reuse in `rollback` cannot be avoided either. It is printed as `KNOWN`. That plan fails if the reuse does not show,
or if it goes on once the viewers have been back for a second.

## Method

`internal/lab/audit` imports only Go's standard library and [the rig](one-harness.md). Each process has a network namespace, behind a router that can cut it off or slow it. The
audit's own encoder, written from ingest.md, sends three random layers of 400 kbit/s and throws away every seventh acknowledgement. Plans that need
real video run `layermesh encode` through a tap. Every request, answer, fault and viewer's line goes into one record for each plan, on the audit's clock.

The plans are fixed, and run side by side as far as there are cores. `make audit PLANS='links disks'` runs some, and `bin/audit/audit DIR` checks old records again.

| plan | what happens | what it shows at f5c650e |
| --- | --- | --- |
| `match` | Most kinds of fault in turn, as below. | time-3, num-8 |
| `links` | Viewers are cut off and throttled, across pauses too. | time-3, time-4 |
| `disks` | Power cuts; a replica 3 s behind; `chown -R`; a backup restored in place. | num-1, num-4 |
| `rollback` | An old image and a new encoder, while no viewer can reach the origin. | num-5 |
| `standbys` | A standby comes first to an empty disk; an encoder returns with an old receipt. | num-1, num-3 |
| `encoder` | The disk is lost the moment that it has acknowledged the real encoder's segment. | num-8 |
| `both` | The real encoder is killed with the origin, which loses its disk. | not run |
| `twins` | Two origins have one key and name. | num-14 |
| `tracked-twins` | The same, with a lone tracker that both call. | not run |
| `tracker` | The only tracker stands alone behind a queue, stalls, and is 1.3 s from some. | time-1, time-6 |
| `outages` | The origin and its feed die while a lone tracker lives. | time-9 |
| `busy` | Viewers run for a part of each moment. | time-8 |
| `relays` | Viewers have no UDP, some in one office. Each relay is frozen, killed or starved. | relay-1, relay-3, relay-4 |
| `crowd` | Newcomers fill a mesh that carries only the base. | base-5 |
| `exodus` | Nine viewers in ten are killed at once. | not run |
| `nats` | Most of the upload is behind strict NATs. | K16 |
| `players` | A player pauses, nobody reads the JSON, and a recording is begun again. | watch-1, file-1 |
| `hostile` | Neighbours change and replay blocks and manifests, and name private addresses. | nothing |
| `withholders` | Neighbours offer blocks and manifests, and send none. | not run |
| `televisions` | Two relays serve HLS, while each in turn loses the mesh or restarts. | nothing |
| `tickets` | The site, the origin and a relay fail. Some guests never pay, and one stops for a while. | nothing |
| `figures` | Viewers leave, the feed pauses and the origin restarts, under the operator's eyes. | ops-2 |
| `page` | Chromium loads the player with no `autoplay`, plays it with no consent, and removes it. | nothing |

These plans have a group, of three unless they say otherwise. Each member has a block device. Twice a second each is also sent a repeat of an acknowledged segment, with no receipt,
so that one which answers too soon is heard doing so. The encoder follows today's ingest.md, where that of the plans above follows release 0.2's.

| plan | what happens |
| --- | --- |
| `leaders` | The leader is killed, frozen, cut off from the members, cut off from its viewers too, stopped, and loses power. |
| `stale` | It comes back blank or on an old image, with the encoder and without. These are the lost disks for which one origin once had to leave no gap. |
| `stale-archives` | The same, with archives. Every acknowledged segment must stay on a majority of disks. |
| `overlaps` | The newest segments are on two disks. One is lost, and the other is out of reach. |
| `minorities`, `blackouts`, `reboots` | The majority is away for 2 to 17 s. All lose their unsynced writes. All get another boot id. |
| `five` | Two members of five fail at once, in each way, and then three. |
| `churn` | A member fails every five seconds, 24 times. |
| `bad-disks`, `bad-lines` | A disk fills or hangs. The leader's line is one-way, lossy or thin, and the encoder is held up. |
| `two-encoders`, `old-encoder`, `group-encoder` | The encoder with the turn is lost; one written for 0.2 knows one member; `layermesh encode` feeds the group. |
| `pauses` | The leader fails in a pause, and as one begins and ends. Then the majority goes. |
| `replacements`, `returners`, `growing` | Every server is replaced; retired members come back; one origin becomes three. |
| `alone`, `all-lost` | The member that is behind goes on alone. Every disk is lost. |

These plans came with the programme, the archive and the native transport. An archive leaves over 1 GB free, so those that export have sparse disks of 2 GB.

| plan | what happens |
| --- | --- |
| `orders`, `season` | Servers fail the moment that a match's start or end is confirmed. In `season` each member then exports each match, and gives its summary. |
| `archives`, `lone-archive` | Exports are compared with the encoder's bytes after each kind of fault. |
| `rough`, `rough-page`, `small-mtu` | All UDP passes through a TUN device, where the audit drops, delays and duplicates it, since not every kernel has netem. |
| `arrivals` | Newcomers come while the lone trackers are dead or frozen. |

[The check of release 0.5](runs/check-0.5.md) added seven more, for the loader, a CDN, commentaries, sites, channels and the door.

Three of their first complaints were the audit's own. It expected no parameter sets in an export's samples. It wanted some segments before the first pause, where a season begins with one.
And in `rough-page` everyone lost 20 s or more, twice. That looked like a collapse of the new SCTP under reordering, but 16 runs of such paths without Chromium missed nothing.
Packets with no route could go round the tunnel until their hops ran out, and a fifth were duplicated on each pass. Once that loop was closed, the same plan and program missed nothing.

Hosts' interfaces now split GSO batches before the router counts them. Otherwise it would count one header for a whole batch, and the check of upload limits would be weaker than it was.

The audit has no TLS, no flood and no real player of HLS, and does not look at a browser's screen. In [`match`](../internal/lab/audit/plan_match.go) the origin has 4 Mbps, and there is a
stand-alone tracker, and 21 viewers with 0.6 to 4 Mbps:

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

A promise that a plan is meant to test, and never does, counts as broken. Each run also doctors the record of `match` in 24 ways, such as one wrong hash or
one picture 101 ms late, and fails unless the checker catches each. Stalls of the audit's own timer are reported, and excuse nothing.

A segment is not owed if the origin was away for over 3 s of its delay, or if its disk *and its encoder* were both destroyed within 3 s of its being saved,
so that no machine need have had it.

The audit had two faults of its own in run 1. Job control hung up on a frozen viewer, and the checker took a dead origin for one that never came back,
and so *passed* promise 3. A run now fails if a third of its segments are not owed.

## The check of the ledger

When the ledger replaced the publisher, four promises changed, and the checker with them. No old plan's timing, workload or limits changed otherwise.

- One origin may jump after any lost disk, and answers `410` meanwhile. The check of no gap moved to `stale`.
- A segment that is five eighths of the delay old may get `410`, and a pause may follow.
- `off_air` is owed only while the origin has been up for 10 s. With it away, `no_signal` is owed, which is a new check.
- `Layermesh-Standby` is ignored, so the check that such a segment is never taken went, with its test.
- In `rollback`, the excused reuse begins sooner, as the origin waits less after a start, and the jump that ends it passes over two segments.

No run of a group had a gap, a number used twice, a wrong byte or a lost segment that could still be played while a majority of its disks lasted. The faults were at the edges:

| plan | finding | state |
| --- | --- | --- |
| `disks` | One origin, on an image 3 s old and with a new encoder, signed 0.6 s after its start, before its viewers had redialled. A number was played with two contents. Release 0.2 had passed. | Mended: a new feed waits 3 s |
| `twins` | A link that names two origins no longer brings them together, since a viewer keeps its first signed list. Both stayed on air, and green. Release 0.2 had passed. | **Open**: num-14. `tracked-twins` holds |
| `all-lost` | A follower withheld the answer to a segment that was handed back, for want of a clock. The later ones were never taken back, and nothing was signed for 7 s. | Mended |
| `all-lost` | With a new encoder too, the group stayed `lost` for good in two runs of six. Followers did not pass on what viewers showed them, which is thought to be the cause. | Mended in 2825b95 |
| `match` | A new feed got `412` six times, for video that it had never had. | Mended |
| `stale` | A member that catches up is not given video that is past due. After each had been blanked, 49 segments of 103 were on no majority of disks. | A limit. The guide and the check were narrowed |
| `leaders` | A member that was cut off answers `/healthz` with 200 while up to 14 segments behind, for under 0.5 s. | Left. The check allows a second |
| `all-lost` | With every disk on an old image, the log says that a number was signed twice, though the record shows none. | Open, and not traced. That case is outside the group's promises |
| `disks` | The warning of a number signed twice came back at every restart. | Mended, by its author's word |

Six complaints were the audit's own. It assumed an exact due time for a segment whose answer went unheard. Its group encoder kept no segments at first. It expected back a segment whose receipt it had
thrown away itself. And it first held every 200 from `/healthz` to be up to date, which the documents promise only after a lost disk. After a jump it divided the time among numbers that were never made, and it wanted a skip under the
very number of a segment that no machine had kept, where the protocol puts it under one of the jump's. Those two were corrected after the last run, whose records were then judged again. One guess was wrong too: that the wait for a clock would hang a group
for good after a reboot. `reboots` showed a wait of under 4 s.

## Findings

[The details](runs/audit-findings.md) have each one's figures. [The reviews of changed tests](runs/test-reviews.md) found several that had
been eased, and one whose easing hid a wrong answer.

| | finding | state |
| --- | --- | --- |
| A | An origin that had recovered onto an empty disk forgot its broadcast | Fixed in ecdfafa |
| B | A frozen origin could leave the broadcast behind live for good | Fixed in 1f4c172 |
| C | A poor crowd took the base from those already watching | [Fixed](flash-crowds.md) in ba1971f, but one segment was lost in run 12, and **two in run 31**. After 83c2e49, only newcomers lost one, in runs 32 and 33 |
| D | Slow homes underestimated their upload | Passed from c42852f; the cause is not proved |
| E | The mesh was slow to pick up after the origin was cut off | Not seen since run 7 |
| F | An honest viewer could pass for a flooder | Fixed in 652d811 |
| G | Two lying parents could make a viewer skip segments yet to be made | Fixed in 84df7ad |
| H | A flooder could leave without its debt | Fixed in 84df7ad |
| I | A distant viewer took itself for choked | Mostly fixed in dbcc816; **not rechecked on real processes** |
| J | Promises 2 and 5 broke on an uplink of 15 kbit/s | Fixed in 7cff15a, by its authors' runs |
| K, N | A slow tracker made a viewer play early, late or never | Superseded: [it no longer guesses the time](clock-sync.md) |
| L, M, P, T | A lost Hello, a bad tracker, a freeze or a jump in numbers confused a pause | Fixed, then [superseded](pause-detection.md) |
| O, U | A pause, or parents crashing together, passed for a choked uplink | Fixed in 6f4497f and f360527 |
| Q | One lying parent in a pause could cost a viewer its place | Fixed in 7b4ef4d |
| R | False Needs captured young blocks | Fixed in 19f09b3 |
| S | False Needs for the late base starved other blocks | [Partly fixed](origin-seeding.md#false-needs) |
| V | One false answer from a tracker blacked a viewer out for good | Fixed in 7b99acb |
| W | After an outage, a viewer gave up base that it was owed | Fixed in aeaf719, but for a tight mesh, where it is the lesser loss |
| X | Reconnecting bought turns at the origin; recovery is slow when 99% leave | [Partly fixed](origin-children.md): a new address still does |
| Y | A majority of liars who claim to be late capture the young base | **Not fixed** |
| Z | At a small origin, false Needs unseat the children who have served longest | **Not fixed** |
| AA | Parents who withhold manifests took the picture from up to 7 viewers in 900 | [Mostly fixed](manifest-withholding.md) |
| AB | A viewer whose download had all but failed reported skips late | Fixed in 76b3a97, then [superseded](pause-detection.md) |

## Over the limit

A viewer's limit is hard only for blocks. The pacer counts every packet, but can repay an excess only by holding back pieces; `node.Limiter` never
sees acknowledgements or handshakes, and lets control run 2 s into debt. At 100 kbit/s, over 60 go on such overhead, so a burst has no room. Run 28
was 8% over for 10 s, and the next two 4.6% and about 4%, where 5% is allowed. In runs 28 and 29 the worst second was the 224th, 4 s into the pause,
as the viewer gained neighbours: 159 and 133 kbit/s, of which about 18 were video. That it was handshakes is inferred. Nothing was changed then, since
holding back requests could cost the base.

## Heavy floods

Real, in a network namespace: `make floods`, whose test takes others by `-floods`. It has 30 viewers and an origin of 60 Mbps with TLS. Each flood
lasts 26 s and writes up to 10 Mbps; with the kernel's acknowledgements, fragments came to 27. No segment was ever saved late. The table has the base
segments skipped, of about 780.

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

- **Mended:** the reserve of upload held against TCP alone. Downloads took the 48 Mbps that may be lent, and answers to checks another 16, which left
  seeding 0.5. Now UDP that is not video comes out of what is lent, and checks are rationed. The origin also ignored Riders, against the protocol.
- **Mended after the table:** idle children made a fair share so small that honest ones passed for flooders, and their Needs went unheard. With 400
  from one address, idle ones now cost no skip, and those with false Needs 90. Believing every need of a block that had never left, and not only of
  the base, failed two of the explorer's seeds.
- **Not mended:** false Needs, and a crowd of downloads. [security.md](../docs/developers/security.md#not-defended) has both. The downloads pass above only
  because their addresses were already known to be heavy: in one run from 100 new ones, the newcomer got 503 and had no picture in 10 s.
- The fives are single skips of single viewers. We suspect the busy machine, and have not shown it.
- `make kick-off` **fails** at 39a0cc4, with the mend and without: the origin sent 60.2 and 60.3 Mbps for 5 s. All 66,000 were introduced, and no base
  was missed.
