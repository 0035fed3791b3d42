# base-6: Admission collapsed when upload was barely enough

**Found by** the independent review of f5c650e.

**How it showed.** With 300 viewers on WebRTC and no fault, 84% of viewing time was spent queued at a cover of 1.15, and 69% at 1.25. Over a hundred got a picture and lost it.
When fast viewers left a cover of 1.19 behind, nearly all the rest skipped, half a minute later. All figures are simulated.

**Where the upload went.** A settled mesh spends a fifth on headers, acknowledgements and control, so a cover of 1.25 is 1.00 in video, and 1.19 is 0.93: some have to wait.
In a collapse, watchers spent 40 to 55%, half of it on the queue's handshakes and manifests, while the queue's own uplinks were mostly idle. With few watching the cover read high, not low: 1.5, against a true 1.0.

| cause | mend |
| --- | --- |
| The whole queue came in within 3 s of any reading over 1.12. | Reports say how long the queue is. A viewer's chance is the room, divided by that and by what it would cost. |
| All who had no picture then withdrew at once, the fastest too. | Those who nearly pay their way are far slower to. |
| The rest gave up after six segments, just before a safe start. | They wait for twelve. |
| Queued viewers with hardly any children took more blocks than they passed on. | With fewer than four who are watching, they fetch none. |
| In a mesh that was behind, the other queued viewers never got a block to pass on. | They ask ahead of the watchers. |
| Shedding stopped at a cover of 1.0, so a mesh that was behind never caught up. | It still begins there, but is faster, and in proportion to the shortfall from 1.06. |

| cover | time queued, before | after | under 99% of the base, before | after |
| --- | --- | --- | --- | --- |
| 1.15 | 0.83 to 0.86 | 0.28 to 0.37 | 73 to 83 | 0 |
| 1.25 | 0.65 to 0.75 | 0.12 to 0.16 | 35 to 63 | 0 |
| 1.19, after the fast leave | 0.09 to 0.23 | 0.04 to 0.10 | 83 to 86 | 0 on 19 seeds of 20, and 2 on the other |

**What failed.** Turns ordered by upload, and random back-off. A gentler entry alone, which left 95% queued. Dismissing queued children, or dropping queued parents, which took away the help.
Spacing the queue's handshakes, which left its far end waiting for 40 s after relief. Entering from a reading of 1.09, at which the mesh crept over full, and the watchers skipped.

**Cost.** A long queue drains later: 290 viewers take 20 to 30 s from when upload arrives, where they took 10 to 20. At 1.15, 30 to 70 of the 300 still get a picture and are then queued, where 120 to 138 were.
A tiny audience that misreads its cover as just under 1.0 now sheds a viewer sooner (the explorer's seed 6400040). Of 150 fresh seeds, 18 fail where 17 did, and 5 after healing where 2 did.
That seems to be luck: on 24 other seeds each, three of those five scenarios failed after healing 14 times, where they had 12, and 6400040 on the same three as before.

**Tests.** `TestSimulatedFullMeshServesThoseItHasRoomFor`, `TestSimulatedThoseWhomTheFastLeaveBehindKeepTheBase`, `TestALongQueueComesInOnlyAsFastAsThereIsRoom`, `TestThoseWhoLackMostWithdrawFirst`,
`TestAQueuedViewerFetchesOnlyAsMuchYoungBaseAsItCanPassOn`, `TestAQueuedViewerAsksForAYoungBlockAheadOfAWatchersOldOne`.

## What those rules missed

**Viewers who pay their way were kept in a long queue.** A newcomer's upload is only a guess, so it is turned away like any other. Once measured it still had to win the draw, and under
a cover of 1.11 it could not. It now comes in at once: `TestOneThatIsFoundToPayItsWayLeavesEvenALongQueue`.

| 2,000 viewers, one seed | time queued, before | after | under 99%, before | after | lost a picture, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| cover 1.15 | 0.77 | 0.43 | 26 | 0 | 509 | 298 |
| cover 1.22 | 0.27 | 0.21 | 0 | 0 | 142 | 72 |

**False word of a long queue** kept seven in eight of those who share nothing waiting for over 30 s at a cover of 1.3. A real queue would use that room up, so after 15 s over 1.22 all
take their turns: `TestFalseWordOfALongQueueKeepsNobodyOutOfRoomThatGoesUnused`. Under 1.22, liars who are most of a viewer's parents can still slow its entry.

## What is open

Only the first row still is. [Rushes and queues](../rushes-and-queues.md) has the later figures.

| case | what happens | test, expected to fail |
| --- | --- | --- |
| a cover of 1.15 | About 40 of 300 get a picture, and are then queued. | `TestSimulatedNobodyGetsAPictureOnlyToBeQueued` |
| a cover of 1.0 | The mesh still collapses. About 10 of 300 have a picture, though the fastest 60 have a cover of 1.42. Those who are let in have 15 to 40 neighbours each, and half of their upload is not video. | `TestSimulatedOverfullMeshServesThoseItHasRoomFor` |
| the fast leave 1.09 | From 43 to 61 of 90 skip before they are queued. At 1.19, two or three do, on 2 seeds of 30. | `TestSimulatedThoseWhomTheFastLeaveWithLessKeepTheBase` |

**Tried.** Having a long queue change its parents five times more slowly, or seek children sixteen times more slowly, or both. None seated more viewers at 1.0 or 1.15.

Those who lose a picture at 1.15 do so while the crowd is still arriving. The cover falls from 1.28 to 0.85 in 8 s, so newcomers whom one reading let in have their first picture just as the mesh overfills.
They bring too nearly a base to defer to anyone. Over three seeds, 36 were evicted in a run. With every newcomer deferring in a full mesh it was 32, and with no first picture under a cover of 1.05 it was 28.
Having newcomers withdraw sooner under 1.0 made it 56, and left half of the audience queued. None of these was kept.

## A poor crowd, on real processes

**Open.** Found by [the last check of the promises](../runs/promises.md). The three fastest of 21 viewers vanish as 30 poor ones come, which leaves a cover of 1.22. About 45 s later, up to 28 of 48 miss a few segments, and six who were there first missed three to five.
The mends to [base-70](base-70.md) and [base-60](base-60.md) were suspected, but it fails without either. It has not been traced. `TestSimulatedThoseWhomTheFastLeaveWithLessKeepTheBase` is the nearest test.

| build | runs | failed | of those, with a loss of over two by one who was there first |
| --- | --- | --- | --- |
| 7a8dd96 | 10 | 4 | 2 |
| without the mend to base-70 | 8 | 3 | 1 |
| without the mend to base-60 | 2 | 2 | 2 |
| dac1337 | 3 | 0 | 0 |

The same plan had failed at 3f2d27f and f6d255f, on full cores.

**At scale,** in the simulator, `overload` now sends 4 of 20,000 viewers back to the queue after a picture, and `rtc-overload` one. At f5c650e it was none, which is their target.

## K14: some are queued under a cover of 1.40

**Open.** About 1% of viewing time is queued at 1.35, 5% at 1.30 and 14% at 1.25. No rule of admission can seat everyone at 1.25: a mesh that reads 1.05 in video leaves a twentieth of its upload idle, and slowly falls behind.
Letting viewers in from 1.04 gave 1% at 1.30 and 9% at 1.25, but two to three times as many lost their places there. The wire would have to be cheaper.
Beyond the 12.6% on each block, a viewer sends 13 requests, 10 lone adverts and a manifest each second, which cost about as much again.
A very large rush into a tight mesh (K30) has not been run since. `TestSimulatedNobodyIsQueuedWhileUploadCoversTheBase` is expected to fail.

## What the wire leaves at 1.15

A second of a 400 kbit/s base is 44 packets. Their headers take 4,268 bytes, 22 acknowledgements 2,046, the slices' headers at least 132, and the manifest about 840. That is 1.146 bases.
A cover of 1.15 leaves each viewer about one small message a second, where it needs eleven requests and the adverts behind them. So no mesh that asks for each block can seat everyone there.
That is no proof against one that pushes blocks down fixed trees. Telling the origin of needs once a second, not four times, put out 17 of 50 after such an exodus, against 23 (simulated, three seeds). It was not tried against an outage, so it was not kept.
