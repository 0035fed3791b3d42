# Runs of the check of the promises

Real processes on one machine of 32 cores, which others were using too: its load was 30 to 420. Ids such as B3 are those that [docs/promises.md](../../docs/promises.md) had at each commit. That page has the promises, and
[the journal](../independent-check.md) the method. The checkers wrote none of the product's code. Every run is here, the failed ones too.

There are two sets of plans. Those of `make audit` are fixed, and anyone can repeat them. The *outside* plans are the 22 that found the bugs at f5c650e, and two more. They
have an encoder and a checker of their own, with no excuse for a gap, and are **not in this repository**; `make audit` has most of their faults. Four things in them
were changed to follow the documents: the encoder hands lost segments over again; a relay may answer 404 for a segment that it could not have had; trackers are restarted
before a disk is lost "with no witness"; and a viewer whose player never reads is not owed pictures.

## The check at 639f3faf, and again at 2684d987

By an independent checker, on six cores of a machine whose load was 30 to 180, after changes to the door, ranges, lanes, sites, framing and commentaries. The audit's own timer was never 100 ms late.
Of the 24 plans that were run at 639f3faf, **23 passed and one failed**. No picture had a wrong byte, or was late or out of order. Two segments were missed, of 31,462 owed.

| commit | run | result |
| --- | --- | --- |
| 639f3faf | `all-lost` | **Failed**: when the numbers jumped and the timetable slipped by 0.54 s, `watch --json` wrote each missed deadline twice, by the old timetable and the new. That came with 4055d975, and is mended. The slip is luck, so a scripted test holds it. |
| | `match`, `rough`, `rough-page`, `small-mtu`, `page`, `links`, `tracker`, `arrivals`, `crowd`, `nats`, `relays`, `televisions`, `tickets`, `hostile`, `disks`, `outages`, `rollback`, `leaders`, `stale`, `alone`, `replacements`, `archives`, `lone-archive` | Passed. `crowd` and `nats` each missed one, and `rollback` used numbers twice, as it expects. A first run of `hostile` had no forgers, since the checker gave the program a relative path. |
| 576bef15 | `TestACDNIsASafetyNet`, `make test-office`, and the five tests of commentaries in `make test-season` | Passed. nginx sent 23.7 MB and the dashboard counted 23.8. The office drew 1.18 copies. |
| with the mend | `all-lost`; and three outside plans: a match day of 20 viewers under random faults, frozen leaders at a delay of 3 s, and three restarts | Passed. The outside plans missed none of 2,639. |
| 2684d987 | `match`, `all-lost`, `leaders`, `relays`, `hostile`, `arrivals` | Passed, and none was missed of 13,475. |
| 92d2acbd | the same six, on 16 cores, run by an author and not by the checker | Passed, and none was missed of 13,498. |

No plan of the audit has the loader, a site, a CDN or a commentary. Those rest on their authors' tests.

**In the simulator**, `causes/nats/short-stays` on seed 7 had a viewer that shared nothing send 33,699 bytes, where 33,125 were promised. None of it was video. Its first dials were held up, so it began more, and then nearly all succeeded.
It had reckoned 2,000 bytes for each, and they cost about 2,700. It now reckons 2,800. On 120 fresh seeds with 4% loss, the worst such viewer went from 818 bytes over the promise to 2,858 under, and those within 2 kB of it from 10 to none.

## The check between df3df4ce and e7d0fd97

By an independent checker, on four cores that several runs shared, after visits by UDP, kept connections and groups of segments had landed. The first 18 plans ran just before df3df4ce.
No picture had a wrong byte, or was late or out of order. Five plans failed, each by a fault of the audit's own, and passed once that was mended:

| plan | what it said | why, and what changed |
| --- | --- | --- |
| `televisions` | Every second segment was missing, and a cache was given a blank. | An entry now holds a group, so each of its segments is looked for, and a cache sends `Layermesh-Last-Resort`. A second run took numbers for seconds, though the encoder had started 2 s late. It now goes by due times. |
| `stale` | A segment was not on the disk. | It was acknowledged 11 ms into a survey of 20 ms. A survey now begins again then. |
| `archives` | A relay refused connections. | The plan was 17 s late, and asked 25 ms after starting it. It now waits the 10 s that it meant to. |
| `replacements` | A blank member never caught up. | Its settings named only retired members, since the plan skipped the guide's last step. That shows only if the first new member leads. It is now [a stated limit](../../docs/limits.md#a-group). |
| `lone-archive` | An export had other pictures. | After a hole it has the base until a key frame, as the guide says. The audit now expects exactly that. |

Scripts also used the two new features with `watch`, Chromium and Firefox: wrong, stale and missing `direct` fields, NATs, UDP that came and went, and restarts after 0 to 40 s.
With `watch` alone they tried IPv6, dead and frozen trackers, and full, read-only, hung and restored disks. No record number was seen twice among 85,000 sent after restarts. They and a reading of the code found these, all mended:

- A native viewer never tried the WebSocket if a firewall passed only a visit's handshake.
- A second kill within a second of a restart lost every kept connection.
- A copy of a running origin's folder gave a second process live keys. The first would have reached the copy's record numbers after four million packets.
- A recalled child did not show a ticket that the origin had not saved, and one whose ticket had expired was taken up until the next sweep.
- A hung disk could hold up a member's joining or leaving of the mesh.

## The check at be38516

By an independent checker. `make audit` ran once, on 24 cores that were 48 to 88% busy. Its own timer was never 100 ms late. The outside plans were not run.
Of 50 plans, **47 passed and 3 failed**, all three by faults of the product. Its 54,272 pictures had no wrong byte, and none was out of order or late.
One segment was missed, in `crowd`, of 50,231 owed. No confirmed order was lost, nor any acknowledged segment whose disks the promises cover.

| plan | result |
| --- | --- |
| `orders` | **Failed**: 13 answers of `200` had an old or empty programme, from members that were blank, rolled back, cut off or just woken |
| `season` | **Failed**: 63 answers had an old programme. A member that was cut off exported 16 of a match's 28 segments, and said "no holes". The summary had a peak of 7 for 8 viewers, and 178 of their 224 seconds |
| `bad-lines` | **Failed**: with a tenth of the leader's packets lost, one acknowledgement took 3,126 ms, where 3,000 is the limit. It came only as the line healed. Every viewer played that segment. TCP's back-off is the likely cause, but it was not traced |
| The other 47 | Passed. In `rollback` numbers were used twice, as the plan expects (num-5). `nats` no longer excuses any miss, and had none |

These were run before it, as rehearsals, and after it, on fixes. A pass here undoes no failure above.

| commit | run | result |
| --- | --- | --- |
| ab12443 | `bad-lines`, `archives`, `lone-archive`, `rough`, `small-mtu`, `arrivals` | Passed |
| | `orders`; `season`, twice | **Failed** as above, and at first also by two mistakes of the checker's. Once, a member just started from an old image exported segments 1 to 54 as a match that was 1 to 26 |
| ab12443, 5bf384d | `rough-page`, three times; 16 runs of its paths with no browser | **Failed** twice by [a loop in the plan's own network](../independent-check.md), and passed once that was closed. The 16 missed nothing |
| a2030f6 | 21 of the authors' tests of the programme, the archive, rewind, the cap on quality and timed data, nine of them in Chromium | Passed |
| 7b2fc98 | `nats` | None of 2,547 was missed, so its excuse for K16 was removed |
| 7db319d, where a member that is out of touch refuses to answer | `orders`, `lone-archive`, `make test-season` | Passed |
| | `season` | **Failed** only by the summary |
| | `archives` | **Failed** by the plan's mistake: it rewound to a segment that was not due for 5.6 s. It now asks only for those that are due |
| 58c52ec, with the fix of the summary | `season` | Passed, and the summary's peak and minutes were exact |
| | `orders` | **Failed**: a leader that had been frozen for 5 s gave its old programme twice, within 12 ms of waking |
| | `archives` | **Failed**: an export ended with `EOF` from its own origin, which had started on a blank disk 1.5 s before and said that it was well. That was not traced. Its later exports were whole |
| 75f78e6, with a change to the mesh | `crowd`, `exodus`, `hostile`, `withholders`, `outages`, `leaders`, `arrivals` | Passed, with one segment missed in `crowd` |
| | `nats` | **Failed**: 138 of 2,547 were missed (K16). That is a regression: in four more runs of each, side by side, this commit missed 97, 110, 112 and 128, and 7db319d missed 0, 0, 2 and 14 |

## The check at fac1817

By an independent checker. `make audit` ran once, on 18 shared cores that were up to 97% busy. Its own timer was never 100 ms late. The outside plans were not run.
Of 42 plans, **39 passed and 3 failed**. Over 45,000 pictures had no wrong byte, and none was out of order or late. Nothing acknowledged was lost.

| run | result |
| --- | --- |
| `nats` | **Failed**: 1,048 of 2,547 were missed. K16 excuses a tenth |
| `match` | **Failed**: one viewer missed 2 of 126. Nobody else missed any, of 7,753 in all |
| `bad-lines` | **Failed**: a member's `/healthz` was 200 while it was behind. No viewer missed anything |
| The other 39 plans | Passed, and nothing that was owed was missed. In `rollback` numbers were used twice, as the plan expects (num-5) |
| `make test-cdn` | Passed. In 70 s nginx sent 23.8 MB and the dashboard counted 23.1. Each object was fetched once |
| Eight tests of the page's start, in Chromium | Passed: `go test -tags browser -run 'Prelude\|AConnectionThatOpensDuring\|AFirstPictureMovesAtOnce' ./internal/programs/web/e2e` |

**`nats` is a regression, from the seeder of 4ab3e70.** Once three of the six reachable viewers had died, the origin sent at its limit. It gave the other three 2.55 Mbps, though they played little but the base.
Each of the 18 behind strict NATs got about 100 kbit/s from it, and as much from other viewers, of the 400 that the base needs. To find the cause, the plan was run once more at each of five commits:

| commit | 99865c4 | 666d9de | 4ab3e70, the next | 9d012ad | fac1817 |
| --- | --- | --- | --- | --- | --- |
| missed, of 2,547 | 33 | 0 | 720 | 744 | 1,180 |

**In `match`**, a viewer who shares nothing came with a poor crowd, 2 s after the fast viewers had died. It got a picture, lost four of its seven parents as `refusing`, and had only three for 8 s.
It skipped twice before it said `queued`, and twice after. That is of the kind of [base-6](../bugs/base-6.md), but the plan had passed at 4283af1.

**In `bad-lines`**, the leader's line was cut to 400 kbit/s, and it lost the lead. For over 11 s it stayed at segment 53 and answered 200. When the line came back, it went straight to 70.
A running member that hears from a majority counts as well, however far behind it is. That code is the same as at 4283af1, where the plan passed.

## The full check at 7a8dd96

By an independent checker, with the same rules as at dac1337, on 28 cores that were at most 71% busy. The harness never overslept by 50 ms. Nothing was run again.
Of 109 runs, **88 held, 18 failed only by an open bug, and 3 failed otherwise**: two crowds, and one by the checker's own mistake.
The outside plans' 156,000 pictures had no wrong byte, and none was out of order, late, or over a segment early. Skips of frozen viewers, and of segments that were signed too late for anyone, are only noted.

| plans | result |
| --- | --- |
| `make audit`, 22 plans | Held, but for five gaps of num-9, `rollback` (num-5), and 95 of 2,547 missed in `nats` (K16), where the last four runs missed 40 to 61 |
| 53 outside runs and 15 scripts | Held, and nothing that was owed was missed. Among them are those that had failed by base-70, base-91 and relay-85. Damaged files held too, though base-100 is open |
| crowd, both seeds | **Failed**, at a cover of 1.22, from about 50 s after the crowd came. One missed 22 of 5,594, with 3 viewers under 99%. The other missed 72 of 5,463, with 28 of 48 under 99%, and six who were there first lost over two segments |
| browsers and relay, twice each; disk, faults, harsh, replica | **Failed** by eleven gaps of num-9. In one run of relay, everyone also skipped a segment that was lost with disk and encoder (num-8) |
| rollback; two origins | **Failed**: 45 numbers were used twice (num-5); 6 were played with two contents (num-14) |
| nat, twice; two fast viewers; narrow downloads | **Failed**: 14 and 12 viewers were under 99% (K16); three were, one with 88 of 104 (base-43); two had 89 and 90 of 92 (base-60, which had cost 111 at dac1337) |
| A group is cut off in a pause, twice | **Failed** by time-80. Where it was traced, the first deadline that was owed was reported 3.3 s late. The skips got their numbers up to 18 s late |
| wild, one seed of two | **Failed** by the checker's mistake. It took a backlog's four segments, 3.2 s earlier, for a feed, and wanted `on_air`. The feed had been off for 4 s, so `no_feed` was true |

**The crowds were not traced.** They are of the kind of [K14 and base-6](../bugs/base-6.md), but worse than that entry says. The same seeds missed none at dac1337, and 3 at 98d3172, on busier cores.
The plan had also failed at f6d255f and 3f2d27f. One of the product's authors then ran it 20 times more, and it failed with or without either suspect mend: [the counts](../bugs/base-6.md#a-poor-crowd-on-real-processes). It held twice at dac1337, so some other cost of the mends since then is not ruled out.

Apart from this check, `packaging/test-deb` passed at dac1337; `make test-relay`, `test-tickets` and `test-embed` at 423721f; and `make floods`, `kick-off` and `test-netns` at c98bdde.

## The full check at dac1337, and runs up to 2ed956b

By a new independent checker, on 8 shared cores that were mostly 60 to 90% busy. Of 186 runs, **145 held, 23 failed only by a bug that the checker knows them for, and 18 failed otherwise**.
Over 220,000 pictures had no wrong byte, and none was out of order or over a segment early. Three bugs were **new**: [base-91](../bugs/base-91.md), [relay-85](../bugs/relay-85.md) and [time-80](../bugs/time-80.md).

The outside checker was adapted afresh, and no limit was changed. Beside the four changes above, scrapes show the admin token, and most plans have three layers of 400 kbit/s. Its new faults have their own rules:
an origin that is cut off excuses misses, the census and a relay's 503, but no late report; and a viewer's own pause excuses its screen. Two mistakes of its own were corrected, and those records judged again.

| commit | runs | result |
| --- | --- | --- |
| dac1337 | `make audit`, 22 plans | Held, but for `rollback` (num-5), and 40 of 2,547 missed in `nats` (K16) |
| | 61 outside plans and scripts | Held |
| | browsers, disk, faults, harsh, relay, replica; rollback; two origins | **Failed** by gaps of num-9; 45 numbers used twice (num-5); 6 played with two contents (num-14) |
| | nat; narrow downloads; two fast viewers; the queue | **Failed** by K16; base-60; base-43; base-70 |
| | A group is cut off in a pause, three runs | **Failed**: skips were reported up to 18 s late (time-80) |
| | chaos; pauses beside relays | **Failed**: `base_on_time_ratio` was too low (relay-85) |
| | A full relay, two seeds of three | **Failed**: a viewer was under 99% (base-91) |
| | Damaged files; lossy links | **Failed**: two newcomers missed three each; one was counted after 11 s, where 10 is the limit |
| | The script of a relay's socket | **Failed** by its own mistake, twice. It held once that was corrected |
| 5486ab8 | 24 runs to narrow base-91, with controls | Five **failed** by it. In one of those a viewer said `not_receiving` for `off_air` |
| 98d3172 | Second seeds of cpu, crowd, cut, damaged files, failover, full, hidden tabs, liar, outage and wild | Held |
| | of nat, relay and browsers | **Failed** by K16; num-9; and num-9, relay-85 and one segment that a screen dropped |
| 61b45f9, overloaded at times | `make audit`; chaos, the queue, wild, and two of pauses beside relays | Held, but for num-5 and K16. In chaos four pictures were read over 0.1 s late while the harness was held up |
| | The group; half time; an outage where nobody shares | **Failed**: time-80; one picture was read 730 ms late; 765 of 3,239 were missed. The last two were not traced |
| 2ed956b | The outage where nobody shares, three seeds on quiet cores, and one at dac1337; failover, places, a full relay, and three of base-91's | Held |
| | The group; newcomers in an outage beside a full relay, twice | **Failed** by time-80; by base-91, once with no picture for a minute |

## The outside plan queue, at six commits

Run by one of the product's authors to narrow [base-70](../bugs/base-70.md), side by side on cores 56% busy. **All six failed.**

| commit | viewers under 99% (B3) | viewers who were there first and lost over two segments (B5) |
| --- | --- | --- |
| 014afc3 | 12 | 0 |
| 3e9f4bb | 3 | 0 |
| 3b5210f | 0 | 7 |
| b02499e | 2 | 0 |
| 4e17593 | 5 | 1 |
| 4e548c3 | 6 | 3 |

## The full check at f6d255f

By an independent checker, on all 32 cores, which were about 95% busy, in part with other tests. A process that did nothing else never overslept by 100 ms; the worst in a plan's harness was 861 ms, in tithe.
Of 95 runs, **71 held, 14 failed only by the bug that the checker knows them for, and 10 failed otherwise**. Two bugs are **new**: [base-70](../bugs/base-70.md) and [time-70](../bugs/time-70.md).
The outside plans' 122,000 pictures had no wrong byte, and none was out of order or over a segment early. Nineteen came out over 0.1 s late, one by 4.3 s, each while its viewer or the cores were held up. The checker only notes those.

The checker was not eased. It gained 12 runs of faults that were new at 3f2d27f or since, and its nginx follows the guide's. After this commit, a mend to base-60 was taken out again ([base-61](../bugs/base-61.md)); 4e548c3 is without it.

| plans | result |
| --- | --- |
| `make audit` | Held, but for five gaps of num-9, `rollback` (num-5), and 51 of 2,547 missed in `nats` (K16). In `twins`, where none is owed, 56 were missed |
| Outside cut, chaos, tickets, figures, ingest, outage, failover, liar, exodus, places, full, fullrelay, both, receipt, tithe, tight, flood, outputs, long, homes; island, split, step, pest and rush, twice each; wild, four times | Held, and nothing that was owed was missed |
| The origin's line falls to 20, 10 and 5 Mbps, or dips for 4 s; viewers change address, with routers and without, or start before their link; a server behind a relay's name loses its power | Held, and nothing that was owed was missed |
| The origin's only three children have full downloads | Passed, but 8 of 10 first visits to the page got 503 (base-50) |
| Outside disk, harsh, relay, replica, standby; receipt with no lone tracker | **Failed** by nine gaps of num-9 |
| Outside rollback; nat | **Failed**: 45 numbers were used twice (num-5); one viewer had 81 of 113 (K16) |
| Outside faults | **Failed**: with the origin killed and lone trackers alive, all said `no_signal`. Not traced; [a process that dies with something unread](../bugs/time-15.md) would do that. Two gaps of num-9, and a segment of num-8 |
| Outside wild, once more | **Failed**: a skip was reported 3.7 s late (time-70) |
| Outside browsers | **Failed**: screens dropped 107 as `late`, and stalled 19 times (screen-11). Three tabs were under 99%, one with 110 of 138. A gap of num-9 |
| Outside cpu | **Failed**: starved viewers reported 40 skips late, by up to 11.8 s (time-30) |
| Outside crowd | **Failed**: 15 viewers were under 99%, eight of them only at a cover of 1.2. Seven were still queued over 20 s after room came, and one who was there first lost three segments |
| A queue, through pauses and outages | **Failed**: all 12 who were there first lost over two segments, one of them 12 (base-70). One newcomer had 22 of 25 |
| The origin is killed for 15 s, twice, and nobody shares | **Failed**: 12 of 30 were under 99%, at a cover of 1.7. Not traced |
| Two viewers bring a cover of 2.6, last or first | **Failed** both ways: one of 22 was under 99%, and then four (base-43). The queue emptied in 22 s |
| Downloads of 1.4 to 1.75 times the base | **Failed**: two of three missed 8 and 15 of about 78 (base-60) |
| 14 scripts | Passed, though two origins had **7 numbers played with two contents** before they met (num-14) |

These were run as it ended, on cores 30 to 65% busy. A pass here undoes no failure above.

| run | result |
| --- | --- |
| The queue | **Failed** again, for 10 viewers (base-70) |
| crowd, and the outage where nobody shares, each here and at 4e548c3 | Held, and nothing that was owed was missed |
| faults; browsers at 4e548c3 | **Failed** only by three gaps of num-9. No screen dropped a segment |
| cpu at 4e548c3 | **Failed**: two skips were reported up to 1.2 s late, and seven pictures came out over 0.1 s late |
| At 4e548c3, the two fast viewers first; the narrow downloads | **Failed**: one viewer had 123 of 125; the three had 1, 25 and 54 of about 72 |
| 21 runs of a cut that hides pauses, and three that kill the origin after its trackers return, with controls, here, at 4e548c3 and at 807c5d2 | Held: neither time-70 nor the `no_signal` came again |

Before it, at 9ea6e60, the mends to [base-50](../bugs/base-50.md) and [sec-60](../bugs/sec-60.md) were tried, and their entries have the results. Falls of the line to 1 and 0.3 Mbps **failed**.
So did one to 5 Mbps for 10 s, too little for its 16 viewers, of whom one skipped five.

## A second full check at 3f2d27f

By an independent checker, on new seeds and 11 cores, which were mostly 75 to 95% busy. A process that did nothing else never overslept by 100 ms; the worst in a plan's harness was 415 ms, in exodus, which held.
The outside plans' 81,000 pictures had no wrong byte, and none was out of order or over a segment early. Three came out over 0.1 s late, all from viewers that were kept off the processor.

| plans | result |
| --- | --- |
| `make audit`, which exited 0 | Held, but for five gaps of num-9, `rollback` (num-5), and 54 of 2,547 missed in `nats` (K16). In `twins`, where none is owed, 31 were missed |
| Outside cut, liar, outage, failover, full, crowd, tickets, chaos, split, standby, figures, ingest, island, receipt, exodus, both, fullrelay, step, places, flood, outputs, long, homes, tithe, pest, rush; wild, three times | Held |
| Outside tight | Passed, though only 80% watched at a cover of 1.2 (K14), and three viewers missed one each |
| Outside relay, faults, disk, harsh, replica; receipt with no lone tracker | **Failed** by ten gaps of num-9. In faults, everyone skipped a segment that was lost with disk and encoder (num-8) |
| Outside rollback; nat | **Failed**: 45 numbers were used twice (num-5); three viewers were under 99% (K16) |
| Outside cpu, twice | **Failed** once: a viewer at the lowest priority put out a picture 1.2 s late (time-30). Held once |
| Outside browsers, twice | **Failed**: screens dropped 2, and then 3, as `late`, all in a tab's first seconds (screen-1). A gap of num-9 in each |
| 14 scripts | Passed, though two origins played numbers with two contents before they met (num-14) |

These faults were new. Each plan that newly failed was also run without its trigger, and then missed nothing.

| fault | result |
| --- | --- |
| The origin's line falls to 5 Mbps, while `upload_mbps` is 60 | **Failed** twice: 24 viewers missed 102 bases, and then 30. The origin goes on sending 85% of what it was told. Lines of 7 to 20 Mbps cost only layers, with up to 45 viewers. The control had `upload_mbps` of 4 |
| One of two servers behind a relay's name loses its power | **Failed** four times: one viewer of eight, or all, skipped 9 to 13 ([relay-35](../bugs/relay-35.md)). Held twice with its mend, at 721f129 |
| A viewer's router gets another public address | **Failed** four times. In the two runs with no time off line, 8 viewers of 24 skipped up to 8 segments, until they next asked STUN, whose answer was kept for 20 s ([base-30](../bugs/base-30.md)). Held once with its mend, at 807c5d2 |
| A viewer behind a router starts 2 s before its link is up | **Failed** twice: all 12 were under 99%, since STUN's silence was kept for 20 s too (base-30). Held once at 807c5d2 |
| A viewer with no router gets another address | **Failed** twice. With no time off line, 6 of 12 skipped one to three (base-30). Held once at 807c5d2 |
| The origin is killed for 15 s, and nobody shares | **Failed** in four runs, one at 721f129, at a cover of 1.6 to 1.7: up to 14 of 30 viewers missed the base after its return, for up to 30 s. Held at 2.0, and at 1.5 and 1.67 with viewers who share |
| No fault, but two viewers have nearly all the upload, at a cover of 2.6 | **Failed** three times, once at 721f129: 14, 2 and 13 of 22 were under 99%. Held with the same upload spread evenly. Not traced |
| Those two come to a queue | **Failed** seven times, twice at 721f129. The last was let in 22 to 38 s later, or once not in the 45 s that were left. In the two runs that first had pauses and outages, those cost nothing that was owed |
| The origin loses its power for 1 to 19 s, twice | No base that was owed was missed. **Failed** with a lone tracker: `no_signal`, and not `off_air` (time-15) |
| The origin is stopped for most of every 0.1 to 3 s, has no file descriptors, or loses its folder or its segments | Held |
| A feed that is slow or comes in bursts; layers that are empty, tiny or huge; segments of 0.1 to 6 s, and delays of 2 to 60 s | Held |
| The audience is cut in two, or all frozen or cut off at once; the origin loses UDP; one viewer is replaced each second | Held |
| Packets are lost, damaged or too big; viewers overstate their upload; all share one router; those behind routers are cut off, or STUN dies | Held |

## The full check at 3f2d27f

The same checker, started by one of the product's authors, on cores about 90% busy. Of 83 runs, **65 held, 14 failed only by known bugs, and 4 failed otherwise**. Those four were neither traced nor rerun, and their records are lost.

| plans | result |
| --- | --- |
| `make audit` | Only known bugs |
| Outside browsers | **Failed**: screens dropped 46 segments, and stalled 10 times |
| Outside cpu | **Failed**: three skips were reported late |
| Outside crowd | **Failed**: one viewer had 96 of 98, at a cover under 1.4 (K14) |
| Outside tight | **Failed**: two pictures were read 110 and 129 ms late, in the same instant, while the harness stalled by up to 93 ms |

## The full check at 99f9b59

Every plan once, side by side on all 32 cores, which the plans themselves kept about 90% busy. A process that did nothing else never overslept by 100 ms; the worst in a plan's harness was 163 ms.
Of 83 runs, **65 held, 12 failed only by the bug that the checker knows them for, and 6 failed otherwise**. The outside plans' 92,000 pictures had no wrong byte, and none was out of order or over a segment early.
Ten came out over 0.1 s late, one by 0.9 s, each while its viewer or the cores were held up. The checker only notes those.

The outside checker was made stricter first. `off_air` while the origin is cut off and signing now fails a plan, where it was only noted. A miss under a cover of 1.4, or a gap after an outage of under 4 s with the receipt kept, no longer passes for a known bug.
It refuses a `missed` line while `off_air`, as it always has.

| plans | result |
| --- | --- |
| `links`, `relays`, `tickets`, `figures`, `televisions`, `crowd`, `tracker`, `outages`, `exodus`, `encoder`, `hostile`, `withholders`, `busy`, `players`, `page`, `twins` | Held. One segment was missed, in `twins`, where none is owed |
| `match`, `disks`, `standbys` | Held, but for five gaps of num-9 |
| `rollback`; `nats` | **Numbers were used twice** (num-5); **72 of 2,547 were missed** (K16) |
| `both` | **Failed**, and `make audit` with it: 77 followed 70. The fault was the audit's, and **new**: [test-8](../bugs/test-8.md) |
| Outside cut, chaos, tickets, figures, ingest, outage, failover, liar, exodus, places, full, crowd, fullrelay, both, receipt, standby, tithe, tight, flood, outputs, long, homes; island, split, step, pest and rush, twice each; wild, four times | Held, and nothing that was owed was missed. In tight, 82% watched |
| Outside disk, relay, replica; receipt with no lone tracker | **Failed** by seven gaps of num-9. In disk, everyone skipped a segment that was lost with disk and encoder (num-8) |
| Outside rollback; nat | **Failed**: 45 numbers were used twice (num-5); five viewers were under 99% (K16) |
| Outside faults | **Failed**: everyone skipped two segments of num-8, which put four latecomers under 99%. Two gaps of num-9 |
| Outside wild, once more | **Failed**: while the origin was frozen, viewers said `no_signal` and not `off_air` (time-15) |
| Outside browsers | **Failed**: screens dropped 33 as `late`, and stalled twice. One tab missed 2 of 167, and reported one of them 1.9 s late. A gap of num-9 |
| Outside cpu | **Failed**: a viewer at the lowest priority on a full core reported a skip 1.4 s late |
| Outside harsh | **Failed**: `origin_sent_bytes_total` was 1.085 of the kernel's count, where 1.07 is allowed. That was one of only two windows, and the two counts were read up to 0.6 s apart; over 46 s it was 1.011. A gap of num-9 |
| 14 scripts | Passed, though two origins had **6 numbers played with two contents** before they met (num-14) |

These were run besides, at the same commit but for the last. A pass here undoes no failure above.

| run | result |
| --- | --- |
| Just before, and into the check's first two minutes: outside fullrelay; island; an origin cut off by resets; one killed four times | Held |
| With them, an origin that is frozen, loses its power, is killed and is stopped | **Failed**: `no_signal` for the first two (time-15) |
| Ad hoc: the admin port on its own machine; five kinds of source with a secret | Held: 401 without the token, and no secret in `ps` or a log |
| Outside browsers, harsh and cpu again, on cores 35% busy | The first two **failed** only by a gap of num-9 each. The last held |
| `both`: eight side by side; one beside `players` and `page`, which were not judged; six with a folder of tallies each | **Four failed**; **failed**, with two gaps; all held |
| `both`, `players` and `page` side by side, with the audit of c6871a3 | Held |

The outside checker as it was at f5c650e judged the records too, and failed 11 more. Eight have faults or formats that it does not know: a cut origin, viewers with no TCP, an origin with no tracker of its own, steps of the clock, a player that never reads, and segments of 2 s.
The rest are fullrelay and standby, by mistakes marked † below, and one of wild, where it wanted `on_air` 3.4 s after the last of a burst. The present checker does not judge the operator's figures in wild, island, flood, pest, rush, or split with only a lone tracker.

Two earlier things were not recorded at the time. A check at ee57e7f was stopped part way, and its records were lost. Two runs of the outside plan fullrelay at ec75f00 **failed** with "relays are full", and one lost two segments.

## The full check at e4faaf5

On 10 cores, with the machine's load at up to 220. A process that did nothing else never overslept by 100 ms. A plan's own harness did at times, and that is named where it failed.
Over 130,000 pictures had no wrong byte, and none was out of order or over a segment early.

The outside plans were made afresh from those of f5c650e, so those with the names below are not quite the same as before. They lack census and the earlier scripts of the feed's marks and hls.js. These are new, or differ:

| outside plan | what happens |
| --- | --- |
| island | The origin's public side is cut off for 2 to 45 s, and its encoder goes on |
| split | A lone tracker loses the origin. Viewers lose UDP, TCP, or one direction |
| standby | Two real encoders are killed and paused in turn, while the origin crashes, freezes or loses its disk |
| wild | Up to three random faults at a time. Five seeds have segments of 0.25 to 2 s, and delays of 4 to 20 s |
| long | An outage of 135 s, with newcomers, and a viewer that is frozen throughout |
| homes | Viewers who are not told their upload, behind shaped uplinks with queues of up to 0.8 s. Half lose 2% of packets |
| flood, pest | One address sends rubbish, endless input, idle connections and downloads. In flood it also replays a viewer's proof |
| rush | Honest first visits to the page, each from its own address, faster than the origin can serve them |

Most plans now have three layers of 400 kbit/s, to spare the CPU. Scrapes show the admin token. No limit was eased, but the checker was wrong in four ways, each corrected and marked † below.

| `make audit` | result |
| --- | --- |
| `links`, `relays`, `tickets`, `figures`, `televisions`, `crowd`, `tracker`, `outages`, `exodus`, `encoder`, `hostile`, `withholders`, `both`, `busy`, `players`, `page`, `twins` | Held, and nothing that was owed was missed |
| `match`, `disks`, `standbys` | Held, but for five gaps of num-9 |
| `rollback`; `nats` | **Numbers were used twice** (num-5); **62 of 2,547 were missed** (K16) |

| outside plan, on cores 84 to 96% busy | result |
| --- | --- |
| cut, chaos, figures, ingest, outage, failover, liar, exodus, places, full, crowd, fullrelay, both; step with a lone tracker and without; receipt with one; island with none; wild, five times; cpu, on quieter cores | Held. One segment was missed in crowd |
| disk, harsh, replica, relay, standby; receipt with no lone tracker | **Failed** by gaps of num-9. In relay, everyone skipped a segment that was lost with disk and encoder (num-8). In standby, [paused encoders ended](#what-broke-at-e4faaf5), which the checker did not yet look for |
| rollback; nat | **Failed**: 45 numbers were used twice (num-5); three viewers had 85 to 88% (K16) |
| flood; pest at 20 and 30 Mbps; rush at 20 and 60 | **Failed**: no video left the origin (sec-42). Pest at 60 **failed** by 6% over the upload limit, and rush at 20 by 7.5% too. With `layers_kbps` set, pest and rush held at 20 and 60 |
| island with a lone tracker; split with only a lone tracker | **Failed**: 288 skips were reported up to 37 s late, and 22 up to 11 s late (time-13) |
| split with the origin's tracker too | **Failed**†: the checker wanted viewers with no TCP in the census |
| faults, long; tickets | **Failed**: one viewer in each flickered out of `off_air`, with `missed` lines (time-9). In tickets it was a relay's viewer, the origin was still dead, and a line was 2 s late; that was not traced. Two gaps of num-9 in faults |
| outputs | **Failed**: a viewer whose player took nothing was counted as playing (watch-4) |
| tithe | **Failed**, as its harness stood still for 4 s, and so read lines late |
| browsers | **Failed**, on cores 95 to 98% busy with stalls of up to 1.7 s: two tabs were under 99%, and screens dropped 95 as `late`. A gap of num-9 |
| tight | Did not start: its origin was too small |
| 13 scripts | Passed, though two origins had **7 numbers played with two contents** before they met (num-14) |

A first start of 19 plans filled the cores, and was stopped after two minutes with no verdict.

### What broke at e4faaf5

| promise | what happened | bug |
| --- | --- | --- |
| B3, S4, O16 | With the default settings, ten honest first visits a second took all of the origin's upload, and every viewer missed 28 segments. | [sec-42](../bugs/sec-42.md), **new**. Held at 3429bfc |
| B2, B5, V3 | A lone tracker that had lost the origin told of a pause, so viewers said `off_air` and reported no deadline. | [time-13](../bugs/time-13.md), **new**. Mended by 4249a6a, but for a corner |
| F4, F5 | A viewer that said `queued`, since its player took nothing, was counted as playing. | [watch-4](../bugs/watch-4.md), **new**. Held at 3429bfc |
| E1 | `encode test` ended after it was paused for 8 s, with "no picture came in time". | **New**. Held at 3429bfc |

### After it

| commit | run | result |
| --- | --- | --- |
| 44d9702, on cores 46 to 73% busy | outside both, long, tickets, homes, tithe, tight; receipt with a lone tracker; wild, three times | Held. In tight, 70% watched, which is the least that it allows |
| | outside relay; receipt with no lone tracker; standby, twice | **Failed** by gaps of num-9. Televisions lost nothing at the jump. Paused encoders ended, as they did in a script after 8 and 12 s, and not after 2 |
| | outside fullrelay; wild, once more | Held when judged again†. The checker had read a state just after a pause began, and wanted `off_air` by a tracker that had restarted with no origin |
| | outside browsers | **Failed**: screens dropped four as `late`, in the tabs' first seconds. A gap of num-9 |
| 3429bfc, on cores 35 to 71% busy | `twins`; outside flood, outputs, fullrelay, wild; pest and rush at 20 and 60; split with the origin's tracker; standby, twice; the paused encoder's script, four times | Held. One standby was judged again†: the checker had overlooked refusals that made `recovering` true |
| | outside browsers | **Failed** only by a gap of num-9. No base was missed, and the screens dropped none |
| | outside island, twice; split with only a lone tracker | **Failed** as before (time-13) |
| 4249a6a, on quiet cores | outside island, split with only a lone tracker, outage, long | Held |

## The full check at 4bc518a

Each plan was run once, on 12 cores that were 73 to 94% busy, with the machine's load at up to 320. **The machine stalled at times**, so that the checker overslept by up to 1.4 s, and
origins took up to 6 s to answer; each such run is named. Over 100,000 pictures had no wrong byte, and none was out of order.

`make audit` has three new plans: `both`, `exodus` and `withholders`. Its marks on `rollback` and `nats` are narrower, and `saved_bytes_total` has its first limit again. The outside plans have seven more:

| new outside plan | what happens |
| --- | --- |
| both | The real encoder is killed with the origin and its disk, five times |
| receipt | The disk is lost under a running encoder, for 1 to 12 s |
| step | The origin comes back on a clock that is 0.15 to 0.6 s out, by a change to its `clock` file. A segment that was signed before a step may be played by either clock |
| tight | Forty arrive at a cover of 1.2 |
| tithe | Nine in ten of fifty are killed at once, twice |
| fullrelay | Two full relays are frozen in turn |
| census | The origin and a tracker restart together, replicas take over, and a feed runs ahead |

These things in the outside plans were changed. No limit was eased.
- Each real encoder has its own folder of receipts. A television follows redirections, and bytes are compared by layer and number, since a name now follows from its bytes.
- A segment that a page had in time, and did not show, now fails `browsers`. `outputs` kills its viewer before it closes that viewer's pipe.
- The scripts' nginx is set up as the guide now says, and their stranger follows redirections. The script of the dead socket no longer counts the origin's polls of `/healthz` as the viewer's sockets.
- From tithe at 3ce2b01 on, an origin that needs no block device keeps its folder in memory, away from the machine's busy disk.

| `make audit` | result |
| --- | --- |
| `links`, `relays`, `tickets`, `televisions`, `crowd`, `tracker`, `outages`, `exodus`, `encoder`, `hostile`, `withholders`, `both`, `busy`, `players`, `page`, `twins` | Held |
| `disks`, `standbys` | Held, but for three gaps of num-9 |
| `match` | **Failed**, with no stall: five viewers skipped a segment early. Two gaps of num-9 |
| `figures` | **Failed**: `saved_bytes_total` was 1.8 MB too high |
| `rollback` | **Numbers were used twice** (num-5), as expected |
| `nats` | **One viewer missed 9 of 115** (K16), and the rest none. At 72c1712, 975 were missed |

| outside plan | result |
| --- | --- |
| cut, chaos, figures, ingest, outage, failover, liar, exodus, places, outputs, recovery, both, census; step with a lone tracker and without; receipt with one | Held. In recovery two viewers missed one each |
| receipt, with no lone tracker | **Failed**: gaps of 8 and 14 (num-9). The same plan held at 283d2bc |
| harsh, disk | **Failed**: a gap of num-9 each |
| replica | **Failed**: three gaps of num-9. All 13 viewers skipped two segments that were lost with disk and encoder (num-8) |
| faults, tickets | **Failed**: in each, one `missed` came from a viewer that was `off_air` just before and after. Two gaps of num-9 in faults |
| relay | **Failed**: a gap of num-9, at which televisions lost up to two segments |
| rollback | **Failed**: 45 numbers were used twice, and viewers played different video under 18 (num-5) |
| nat | **Failed**: one viewer had 79 of 115 (K16) |
| wild | **Failed**: two viewers were turned away by a healthy relay, and lost two each |
| fullrelay | **Failed**: one viewer had 102 of 104, and one said `off_air` wrongly |
| cpu | **Failed**: viewers at nice 19 on a full core reported five skips up to 2.8 s late |
| full, crowd | **Failed**, with stalls of up to 0.3 and 1.4 s: many stayed queued for 30 s after room returned, and newcomers cost others up to 48 segments |
| tight | **Failed**, with stalls of up to 0.5 s: 62% watched, and 32 viewers were under 99% |
| tithe | **Failed**, with the origin's answers up to 5 s late: over half the base was missed while fifty joined |
| browsers | **Failed**, with stalls of up to 0.5 s: the four tabs missed up to 14 each, and reported some late. Screens dropped 27 that they had in time. Two scrapes had the wrong status, and one the wrong ratio. A gap of num-9 |

At 3a46538, on 8 cores that were 64 to 79% busy, all 13 scripts passed, though the two origins had **7 numbers played with two contents** before they met (num-14). Two are new:
hls.js behind nginx, and marks in the sound and picture of a damaged feed, with callers who say nothing or send rubbish.

### What broke at 4bc518a

| promise | what happened | bug |
| --- | --- | --- |
| B2, V4 | An origin that had lost its disk listened for 5 s, and then signed its backlog at once, under a new name for its clock. Five viewers of 21 took that for a step. They skipped a segment 1.4 to 1.9 s before it was due, which the rest played, and two played the one before 1.2 s early. | **New**, from the mend of [time-2](../bugs/time-2.md). Mended by 5f8f213, and not checked again |
| O2 | A running encoder's receipt and six viewers no longer spare the gap after an outage of 6 s. | [num-9](../bugs/num-9.md), which is **wider** than at 283d2bc |
| R2 | A relay of 30 Mbps cut its places from 54 to 6 when some of its viewers were cut off or fed by the mesh, and kept that for two minutes. | **New**. Mended by c76bb02; the plan then lost nothing |
| R2, B3 | At a full relay of 3 Mbps, viewers who had just been let in had little in hand. At 073316a it gave its children in the mesh as much as its sockets, which were short of the base. | **New** |
| V3 | A viewer in a relay's queue said `off_air` for a second or two, just after a frozen relay woke. It did so in a run with no stall too. | **New**, and not traced |
| F8 | Viewers were counted as playing for some seconds into a pause. | Mended by af09f68 |
| R6 | A jump in the numbers pushed the last segments before it out of the playlist, or out of the last four, which are all that our television asks for. | With num-9 |
| B3, B5 | On a host that stalled every few seconds, viewers with 10 Mbps gauged their uplinks at 1 to 2, so the queue stayed. With no stalls they gauged 10, and it emptied. | The machine's, by the runs below. But a viewer does take [a slow host for a slow link](../full-parents.md#left-a-host-that-is-short-of-cpu) |

### Before and after it

| commit | run | result |
| --- | --- | --- |
| 073316a, on 8 cores, 50 to 90% busy | `encoder`, `both`, `exodus`, `withholders`; outside both, census, receipt with a lone tracker; three scripts | Held |
| | `rollback`, `nats` | num-5 and K16, as expected. 37 of 2,547 were missed |
| | `figures`; outside receipt with no lone tracker | **Failed**: 0.7 MB too high; gaps of 7 and 14 |
| | outside fullrelay | **Failed**: queued viewers reported 13 skips up to 2.8 s late around a pause, which b4e0eeb mended. Two lost three segments in all |
| | outside step, twice; tight; the feed's script, three times | **Failed** by their own faults. The first step and tight did not start. The second step took 194 pictures for early by the wrong one of two clocks, and holds by the right one. The script twice misused a program, and once took 18 ms of AAC's echo after a loss for a mark; it now ignores sounds of under 25 ms |
| 4bc518a and 283d2bc, side by side | outside full | **Both failed**: the answers of both origins were 2 to 6 s late in the same seconds, and newcomers cost everyone. In both, nothing was missed once room returned |
| 3ce2b01, on cores 78 to 83% busy, with no stall in crowd, tight or tithe | `figures`; outside crowd, tithe | Held. One segment was missed in crowd |
| | outside tight | **Failed** narrowly: 68% watched, where the plan asks for 70. None who watched missed a segment |
| | outside relay | **Failed**: a gap of num-9, at which each television lost one |
| | outside fullrelay | **Failed**: a queued viewer said `off_air` wrongly, twice. One other segment was missed |
| | outside browsers | **Failed** only by a gap of num-9: the encoder was killed with the disk, and there was no lone tracker. With no stall, no base was missed, and the screens dropped none |
| 42daf44, on cores 36 to 62% busy, with no stall | outside full, tight | Held. In tight, 73% watched |
| | outside wild | **Failed** by one `missed` that the checker took for false. No segment that was owed was missed |

## The page, at 7ce66b1 and 60ddc4b

By the author of those changes, on four cores of a machine whose load was 45 to 125.

**The soak, for 30 minutes with two tabs, at 7ce66b1: failed.** Nothing grew, and neither tab had a skip. But the swarm's tab ran dry twice, after 9 and 11 minutes. Three or four other
Chromiums were being tested on the same cores at both moments, and others for about half of the run. Neither that nor the segments that it did not show was traced further.

| tab | segments | not shown | ran dry | seeks | served |
| --- | --- | --- | --- | --- | --- |
| the broadcast's | 1,803 | 0 | 0 | 8 | 0.7 Mbps |
| the swarm's | 1,817 | **27** | **2** | 102 | 17 Mbps, to 69 children |

**The same at 60ddc4b, with no other browser on its four cores: passed.** Nothing grew. The tabs had 1,803 and 1,816 segments, and neither skipped or dropped one, ran dry or sought. The swarm's served
18 Mbps to 68 children. That points to the busy cores as the first run's cause ([screen-11](../bugs/screen-11.md)), though the commit differs too. Neither run has the mend to [screen-14](../bugs/screen-14.md).

**The outside plan `browsers`, seed 1, at 60ddc4b**, on cores that were 55 to 86% busy: the screens dropped **2 of 708** as `late`. No base that was owed was missed. The plan failed, by a gap of num-9.

## The numbering plans, at about 7919b2a

By the author of that change, on a build of it from before it was merged, and before eb8a1cc. They had 3 cores, which were 50 to 100% busy, and the checker's timer overslept by up to 126 ms.
No plan but `rollback` reused a number. **Every outside plan in the first table failed**, since they excuse no gap, and each has a step that loses both the disk and the encoder's receipt.

| outside plan | seed 1 | seed 2 |
| --- | --- | --- |
| replica | Three gaps of num-9: 1, 2 and 10 numbers. In the third, the receipt was from before a standby's turn | Three: 2, 3 and 10 |
| disk | One gap of num-9: 17 | One: 14. All 12 viewers skipped a segment that was lost with disk and encoder (num-8), and one of them, which had also missed one as it joined, had 179 of 181 |
| faults | Two gaps of num-9: 16 and 3 | Two: 15 and 5. One viewer missed one while others were frozen. After an outage of 3 s with an empty disk, the wait of 5 s cost everyone a segment, which was not owed |
| harsh | One gap of num-9: 49 | One: 49 |
| rollback | **45 numbers were used twice**, viewers played different video under 18, and a gap followed (num-5) | The same, with 19 |

The longer gaps are [the pauses that came before](../bugs/num-16.md). An old or empty disk under a running encoder left none. Ten pictures were read 0.1 to 0.3 s late, on busy cores.

| other plan, once | result |
| --- | --- |
| outside: recovery, ingest, on an earlier build | Held. At 72c1712 recovery had a gap |
| outside, and new, at ea42acb: the real encoder is killed with the origin and its disk, four times, once with a segment in flight | Held: no gap, and no skip |
| `make audit`: `encoder`, `disks`, `standbys` | Held, but for three gaps of num-9 |

`go test ./internal/video/publish -run Model -model-seeds 50000` failed twice and then passed, at eb8a1cc. Seed 40,970 found [an encoder that forgot the time](../bugs/num-11.md), and
seed 20,154 that the first mend of that let two encoders restart the origin for ever.

A second model then ran these, on 3 cores. In `disk` on seed 2 the origin had died 0.1 s after the lost segment's `200`, and the plan's encoder kept nothing, so no copy was left.

| commit | run | result |
| --- | --- | --- |
| 808926b | `match` | Held, but for two gaps of num-9. One of the 7,811 owed was missed |
| | outside, and new: the disk is lost twice, with a receipt that is doctored to show pauses of an hour, and then of a week | **Failed**: ffmpeg gave up on its relay at the first jump. At the second the page hung, and `watch` had its first picture 0.6 s late ([num-16](../bugs/num-16.md)) |
| with the mends of those | the same | All played on from the first segment after each jump. In both runs, a relay's viewer skipped one that was signed 0.1 s before the first crash, and came back 1 s before it was due |
| | outside: the real encoder is killed with the origin and its disk, four times | Held: no gap, and no skip |

## The full check at 72c1712

By a second checker, with the same plans and seeds. Each was run once. They had 20 cores, which were up to 96% busy, partly with others' work, and no checker's timer stalled for 100 ms.
About 87,000 pictures had no wrong byte, and none was out of order.

| `make audit`, which exited 0 | result |
| --- | --- |
| `links`, `relays`, `tickets`, `figures`, `televisions`, `crowd`, `tracker`, `outages`, `encoder`, `hostile`, `busy`, `players`, `page`, `twins` | Held, and no segment that was owed was missed |
| `match`, `disks`, `standbys` | Held, but for **five gaps of num-9**. `match` missed none of 7,836, though 52 of its 295 segments were not owed |
| `rollback` | **Numbers were used twice** (num-5), as expected: 17 complaints |
| `nats` | **975 of 2,537 were missed** (K16), as expected |

| outside plan, seed 1 | result |
| --- | --- |
| cut, tickets, figures, ingest, outage, failover, liar, exodus, wild | Held |
| full | Held. One segment was missed, at a cover under 1 |
| places | Passed, since it allows one miss. But a viewer that a relay had just let in played one and skipped the next, so had **75 of 76** |
| cpu | Held. Viewers that were kept off the processor skipped seven, and three of their pictures were read up to 164 ms late |
| browsers | Passed: every base reached the page in time. But **the screens dropped 7 of 741** as `late`, which the plan does not judge |
| faults, harsh, disk, replica | **Failed**: seven gaps of num-9. In harsh one picture was read 115 ms late, and put down to the busy machine |
| relay | **Failed**: a gap of num-9. All 15 viewers also skipped a segment that was lost with disk and encoder, 0.3 s after its `200` (num-8) |
| recovery | **Failed**: a gap of num-9, and one wrong `no_feed` |
| rollback | **Failed**: 45 numbers were used twice, viewers played different video under 18, and a gap followed (num-5) |
| nat | **Failed**: 18 viewers were under 99% (K16) |
| chaos | **Failed**: the audience was counted too low after a restart. No segment that was owed was missed |
| crowd | **Failed**: a newcomer played one, and skipped two before it said `queued` |
| outputs | **Failed** by the plan's own fault. It closes a named pipe at its end, and took the exit of that `watch`, with status 0, for a death. [That exit is now meant](../bugs/watch-1.md) |

The outside plans note, and do not count, a skip that is late because the origin signed the segment under 1 s before it was due, or after. Those came up to 38 s late, after outages of the origin.

The same ten scripts passed as at d7e6e66, though the two origins had **6 numbers played with two contents** before they met (num-14). The same one **failed**: a viewer whose socket died opened two new ones, and skipped nothing.

### What broke at 72c1712

| promise | what happened | bug |
| --- | --- | --- |
| F3 | In chaos the origin had a power cut, and a lone tracker was killed with it. The audience had read 15 or 16. It read 12 at 10 s after the restart, 13 at 18 s, and 16 only at 27 s, with a margin of 0. | **New**: [ops-7](../bugs/ops-7.md) |
| F1 | In recovery the origin came back on a replica. One scrape said `no_feed` 0.8 s after segments began to be handed over again, and 0.3 s after a new one was acknowledged. The next was right. | **New**: [ops-8](../bugs/ops-8.md) |
| B3 | A viewer skipped straight after its first picture: one segment in places, at a cover of 6.6, and two in crowd, at 1.2. | The first has **no entry**, and is not traced. The second looks like base-6 |
| B3 | Strict NATs. | K16 |
| P1 | Screens dropped segments that they had in time, and said so. | The cost of screen-1 and screen-11 |
| B4, O14 | Numbers were used twice: after a disk image with no witness, and by two origins before they met. [The origin cannot tell](../one-rule-for-signing.md#what-no-rule-can-mend) those from a crash, or from being alone. | num-5, num-14 |
| B4 | Gaps, when the disk was lost and the encoder was replaced or killed. The origin passes over numbers rather than risk a reuse. Where the encoder died with a segment in flight, saving each on its own disk would close the gap; that has not been tried. | num-9 |
| O18 | A segment was lost with disk and encoder. This could be cured while the encoder's own disk lasts, by keeping segments there. That has not been tried. | num-8 |

The late skip of relay-7 did not come back. Nor did relay-8, relay-9 or time-3 show, but they are open, and one run that holds does not undo one that failed.

## The full check at d7e6e66

On 16 cores, which were 80% to 100% busy, partly with others' work. About 86,000 pictures had no wrong byte, and none was out of order.

| `make audit` | result |
| --- | --- |
| `links`, `relays`, `tickets`, `figures`, `televisions`, `tracker`, `outages`, `encoder`, `hostile`, `busy`, `players`, `page`, `twins` | Held. One viewer in `relays` missed one segment |
| `disks`, `standbys` | Held, with three gaps of num-9 |
| `rollback` | num-5, as expected: 14 numbers were used twice |
| `match` | **Failed**: a gap of ten, which was a new bug. None of the 7,795 owed was missed. Two gaps of num-9 |
| `nats` | **Failed**: 1,025 of 2,535 were missed (K16). The plan has since been marked as showing that bug |
| `crowd` | **Failed**: one viewer missed 2 of 40 |

| outside plan, seed 1 | result |
| --- | --- |
| cut, chaos, tickets, figures, ingest, outage, outputs, failover, liar, crowd | Held |
| disk, relay, harsh, replica, recovery | **Gaps of num-9**, and nothing else |
| rollback | **45 numbers were used twice**, and a gap followed (num-5) |
| faults | **Gaps of num-9**, and a segment lost with disk and encoder (num-8). One newcomer had 134 of 136. One `missed` was flagged since the viewer was `off_air` 20 ms later; it was true |
| nat | **18 viewers were under 99%** (K16) |
| wild | **A skip came 1.8 s late** (relay-7), and **two segments were lost in leaving a frozen relay** |
| full, places, exodus | **Five viewers missed two or three each**. In exodus the checker itself stalled for 376 ms |
| cpu | **Six viewers reported skips up to 40 s late**, and were not told `queued`. They were at nice 15 and 19 on a core that others' work filled, and may hardly have run. Those that were stopped and started held |
| browsers | **Five segments reached a page up to 339 ms late, and its screen stalled 13 times.** One tab had 157 of 159. A gap of num-9 |

Of the scripts that had shown single bugs, ten passed: HLS behind nginx in three ways, three set-ups that the doctor must fail, a stranger at the feed's port, the passphrase in `ps`, a killed encoder's port,
an office with no UDP, two origins, and the README's commands with trials of files, settings and versions. The two origins signed 7 numbers twice before they met. One **failed**: a viewer whose socket died
opened two new ones where the script allows one, though it skipped nothing.

### What broke at d7e6e66

| promise | what happened | bug |
| --- | --- | --- |
| B4, O2 | A second encoder called once and went. The disk was lost 2 s later, and the origin passed over ten numbers, and refused eleven segments, although it was back too soon for another's turn. | New since 3bee514, and mended by fb5efdf |
| R2 | A relay froze during a pause of 2.6 s in the feed. Its viewer left it, found the healthy one full, and lost two segments while it said `playing`. | relay-8 |
| B3, R3 | A viewer lost its place at a full relay, and skipped two before it said `queued`. | relay-9, relay-8 |
| B3 | A viewer that was let in from the queue played one, and skipped two. Three others were still queued 22 to 24 s after room returned. Three newcomers missed two each. | Not traced; the cores were full |
| P1 | With four Chromiums on full cores, the screen dropped segments that it had in time. It said so. | The cost of screen-1, and perhaps screen-11 |
| B2, R1 | A late skip at a relay, after an outage of the origin. | time-3, relay-7 |
| B3 | Strict NATs. | K16 |
| B4 | Reuses and gaps, where the origin cannot tell one history from another. | num-5, num-9, num-14 |
| O18 | A segment was lost with disk and encoder. A cure is known, and has not been tried. | num-8 |

### After it

| commit | run | result |
| --- | --- | --- |
| 0a6a4d6 | `nats` | **Failed**: 958 of 2,541 were missed (K16) |
| | `crowd`; outside full, places and wild, on seed 2 | Held. That does not undo the failures above |
| | outside browsers, seed 2 | **Failed**: every base arrived, but two came up to 261 ms late, and the screens dropped 58 of 680 as `late` |
| fb5efdf | `players`, `standbys`, `disks`, `encoder` | Held, with three gaps of num-9 |
| | `match` | Held, with two gaps of num-9: none of 7,833 was missed. But 52 of 295 segments were not owed, since the origin was away or listening for over 3 s of their delay. At f5c650e that was 32 |

## While the mends were landing

Mostly on three cores. *Overloaded* means that the checker's own timer stalled again and again, or that the cores were full, so that the run shows little either way.

| commit | run | result |
| --- | --- | --- |
| 2e5e3fb | `links`, `tracker`, `players` | Held |
| | `relays` | **Failed**: six viewers missed six each at a starved relay, which said that it was healthy (relay-3, not yet mended) |
| 90eee36 | `hostile` | Held |
| | `tickets`, `televisions`, `figures`; outside tickets and relay | **Failed**, overloaded. `tickets` also had no real video, and `figures` guessed a number |
| e87e4f1 | `disks`, `standbys`, `encoder`, `twins`, `outages`, `busy`, `tickets`, `televisions`, `page` | Held |
| | `rollback` | **Failed** (num-5), and was then marked |
| e87e4f1, 381e94f | `figures`, twice | **Failed**: `saved_bytes_total` was 1.1 MB too high. The check now allows the 8 s for which a census report may be stale, which is 1.2 MB; f5c650e was 1.9 MB too high |
| 381e94f | outside ingest, failover, and wild on seed 3 | Held |
| | outside disk, relay | **Gaps of num-9** |
| | outside tickets, and wild on seeds 1 and 2 | **Failed**: skips 1.2 to 6.3 s late as the origin returned (time-3, relay-7), and one false `missed` (time-10, since mended) |
| | outside liar, browsers | **Failed**, overloaded. In liar a distant viewer had 31 of 33 |
| | outside outage, outputs, recovery | **Failed** by the plans' own faults: two that are listed above, and a token that was not synced before a power cut |
| f1dc9a4 | `relays`; outside recovery and outputs; seven scripts | Held. The script of the dead socket **failed**, as above |
| 3bee514 | `match` | Held: none of 8,087 was missed |

## The plans against f5c650e

This shows that they can fail.

| plan | what it found |
| --- | --- |
| `match` | Viewers behind a partition said nothing of their deadlines, and a segment was lost with its disk. It was overloaded too, and missed 284 |
| `links` | 65 deadlines passed in silence or early, and four viewers skipped 32 or 33 that were yet to be made |
| `disks` | A number was used twice after the replica, and `chown -R` cost a gap. Two earlier runs ended in faults of the audit's own |
| `rollback` | 15 complaints of a number used twice, or out of place |
| `standbys` | A gap of three, and 24 after 67. Two earlier forms of the plan showed only the gap |
| `encoder` | Both segments were lost with their disks |
| `twins` | Both origins said `on_air` |
| `tracker` | Pictures came 500 ms late, and two distant viewers had none |
| `outages` | Viewers were `queued` in a pause. An earlier form of the plan passed |
| `busy` | Viewers chose to play 11 that were overdue |
| `relays` | 287 of 1,377 were missed, and a starved relay said that it was healthy |
| `crowd` | A viewer lost eight to newcomers |
| `nats` | 923 and 942 of about 2,530 were missed, in two runs |
| `players` | A paused player got 41 of the 60 that were reported; unread JSON stopped the video; a recording was wiped |
| `figures` | `saved_bytes_total` was 1.9 MB too high. An earlier form failed on its own guess |
| `hostile`, `page`, `televisions`, `tickets` | Nothing. An earlier form of `tickets` was overloaded, and not read |
