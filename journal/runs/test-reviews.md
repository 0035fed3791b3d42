# Reviews of changed tests

Whenever a model changed a test, [another model](../independent-check.md) ran its old form on the new code, and took the fix out to see it
fail. The newest come first.

## One rig, the lock, late bases, the door and sites (e4195efc to 2e18d7ab)

This review is model-made, by a model that wrote none of the changes. A verdict comes from reading, unless it says what was run. No scenario's target, seed or workload changed, nor any excuse of the explorer, nor any fault, time or limit of an older audit plan.

| test | verdict |
| --- | --- |
| The failover, CDN and upgrade tests, on `lab/rig` | Stricter. All seven faults, their rounds, audiences and limits are the same, as are the three browsers without UDP. A process that ends by itself now fails them. `--quiet` is new only to the upgrade's viewers, and no check read what it drops. |
| The audit and the other tests of `lab/e2e`, on it | As strict. Every viewer's numbers are still checked. A link's buffer is given in bytes, and is the same size. |
| The loader's `carried`, which seeks back to live | **Easier**: a player that has fallen behind the mesh's window is put back, where the test used to time out. A stall or a wrong byte still fails it, so only a lag with no stall could hide. The journal does not mention it. |
| `TestTheLoaderGivesNobodyWhatTheirCDNWouldNot` | Stricter: its later mark is one byte amid the file. A longer file is still tried from the start, and in `network/viewer`. |
| The origin's tests of byte ranges and padding | They follow [the lock](../the-lock.md). A growing file of ranges was shared, and is now refused; a case holds that. |
| `TestABaseIsWaitedForUntilTheLastMoment` | One case wants the opposite, as [the new rule](../the-last-viewers.md) does, and another pins its end. The score counts such a segment as played, though Chromium shows 16 to 21 of its 30 pictures. The journal says so. |
| The score's excuse for a stall | It applies only where a scenario has the new event, and only to what fell due in a stall. A stall with no event is a violation. |
| `TestLateFramesMeanAFullLink...` | **A little weaker**: the threshold of 90 ms has moved to `peer/away.go`, where only the scenarios of `stalls` hold it. |
| The door's `turnAway` | It knocks again, as viewers now do, and no limit changed. A socket after a refusal has its own test. |
| The crowds of `turn_test.go` and `apart_test.go`; the peer's mock tracker | As strict. The crowds now say how many are ahead, as the reception does, and the tracker tells of a jump, as real ones do. No demand changed. |
| The second test of `make kick-off` | As strict as when it was written. Its 1 s now leaves out the crowd's own sleep, which was added after that limit. The dead tracker is silent by UDP too, and a report that cannot be read fails. |
| `TestThePageIsSmall...` | **Weaker**: the limits rose from 1,172,000 and 1,510,000 bytes to 1,175,000 and 1,522,000, after the page outgrew them. The lock's ciphers were taken out first, which left 1,171,989 and 1,518,699. So brotli met its old limit, and gzip misses it by 0.6%, which only a page served without HTTPS pays. |
| The two tests of judging a lead; contacts in a provider; the pacer's late timers; what a viewer that shares nothing buys at once | Each follows a changed rule, and pins the new one as closely. The first two are in `judge_test.go`, with longer runs. |
| `TestATrackersWordOfAJump...`; the thin stream's allowance | Stricter. The first is no longer expected to fail. The second no longer hides its viewers' site. |
| The known issues' test | As strict: a test that is expected to fail still needs a record. |
| The baseline (541edba2) | Every scenario keeps its digest and seeds. It was saved over [the losses that are listed](the-base.md#the-verdicts), and over a later first picture behind strict NATs, [as was meant](../walled-in.md). Those in `rush/liars` and `rush/unmeasured-few` are [older](../a-sudden-crowd.md#results-and-costs). Run on 72 fresh seeds, e4195efc has them too. |
| The baseline of `origin-line/two-viewers` | **It hides a real loss, which was put down to luck.** Run on 192 fresh seeds, efficiency has fallen from 0.944 at 1187643a to 0.856, and changes of quality have risen from 6 a minute to 17. Bisection gives 9987f78a, where simulated visits first went by data channel. Why is not known. base-114 has the new rate. |

## Whole frames, ranges, the door, the explorer and the audit's plans (6569f268 to 5a3d9a5a)

This review is model-made, by a model that wrote none of the changes. A verdict comes from reading, unless it says what was run. Tests that were only added to, renamed or moved are left out.

| test | verdict |
| --- | --- |
| `rtc`'s frames, and `crash` in `revive_test.go` | As strict for messages of up to 64 KiB, which is all that can now be sent. The crash still comes part of the way through a message, with a megabyte queued. Two tests of fragments went with the fragments. |
| The stranger's `pester` | As strict. Nine in ten of its children sent the same stray byte before, and the seeder still keeps them. |
| The CDN's tests, from blocks to ranges | As strict: each fault still meets every request for video. The log of nginx now counts status 206 too. |
| `TestACDNIsAskedOnceForEachManifestAndOnceForAllOfItsVideo` | **Made easier**: with its first warm-up of 20 s it fails, by 72 requests for video in 60 s. Nothing then held the first 100 s. They now may have 150 such requests (they have 144 and 117), and no byte twice. |
| `TestAStreamOfKnocksDrawsNoMoreThanItTook` | Stricter: it counts real bytes, at three paces, and by IPv6. It allows 48 bytes in 1,000 knocks. |
| The founders' cap | Its test is unchanged, but reads the constant, and **passes with 2,000 too**. Only `make rush` would notice. |
| `TestAViewerIsToldThatItsTrackerIsOfAnotherVersion` | **Weaker**: the case of release 0.1 was dropped, and such a viewer then said that no tracker answers. The case is back, and the viewer is mended. |
| `TestAUsualShareOfPhonesGetsMoreThanTheBase` | As strict. One of its nine cases now wants the opposite, as the new rule does, and both sides of that rule are pinned. |
| The dashboard's ladder, in a browser | Looser by 5%, since the rates are now measured. Its expectation comes from the bytes fed, and `TestTheRatesAreThoseOfTheVideoOnScreen` is exact. |
| The explorer's excuses (90e68a60) | Time on the wire, one copy from the origin and true sizes are all sound bounds, and what is excused rightly uses up the 1%. **But one distant viewer could excuse everyone's miss.** That is mended, with a test. It changed none of 189 draws with an outage, which had no excuse either way. |
| The score's `unmeasured` | Stricter: such a figure meets no target, where 0 met any upper limit. |
| A new leader's due time | Looser by 1 ms in a segment of 1 s, only after a failover and only if late. That is the documented 0.2%, and both sides are pinned. |
| The page's size | **Looser** by 32 kB with brotli and 42 with gzip, which the code for sites costs. It then rose by 5 and 8 kB more, for skippable fields and the sites' mends. |
| `wire`'s malformed messages | As strict but for what later versions may add: a higher version, a longer Hello, and a Mate's word. |
| `TestMatesThatProveSlowAreLeft`, `TestStoppingLeavesNothingBehind` | The first went with its rule, and the new rule has a test. The second is stricter: it compares with a stopped viewer, and not a running one. |
| The baseline | Ten scenarios are new, and ten were saved again with the same seeds. Four have a figure that is worse by over two standard errors. Efficiency: `cdn/half-the-video` 0.713 to 0.696, `cdn/plenty` 1.000 to 0.999, `ladder/middle` 0.997 to 0.984, for more quality. The wait for a picture in `cdn/sharers-vanish`: 0.49 to 0.53 s. |
| The audit's `televisions` | Stricter as to bytes: each segment of a group is looked for. A lone player is now also excused the start of a group that ended while its relay was away, which it could not have had. |
| `stale`, `archives`, `lone-archive` | As strict. The survey is of the same disks a moment later, the relay has the same 10 s, and the export must still be exact. |
| `replacements` | **Easier**: it now updates one member's settings, as the guide says to. The case that failed is only a stated limit, with no test. |
| `TestARushOnOneStreamKeepsNoneOfAnothersViewersWaiting` | Stricter for the other stream, and all of the crowd must now get in, put off at most once. How many of the crowd are put off is now bounded only when the loss is small. |
| `TestAConnectionThatOpensDuringTheDownloadBringsTheVideo` (7be27cb0) | As strict: only a visit's channel is left out, and the 20 kB must come by a neighbour's. |

## Five tests held to rates, commentaries and the audit's split (47688dc1 to c8f7ac9c)

This review is model-made, by a model that wrote none of the changes. The verdicts come from reading. The recorded rates are their authors', unless a row says otherwise.

The five tests that became rates keep their workloads, and their limits for each run. But each once failed if any of its seeds did, and now fails only if many do. **So none is as strict in an ordinary `go test`.**
The thresholds below are calculated from `known.Rate`. Where a test already failed on other seeds, its old form passed by luck.

| test | verdict |
| --- | --- |
| `TestSimulatedHowOftenAShortStallOfTheUplinkCostsTheBase` | **Weaker.** It ran 24 seeds and now runs 3, chosen to stop short of the first that fails. If one fails, 10 of 30 may. It failed on 9 seeds of 96 before, and 3 of 24 after, which shows no regression. A doubled rate would usually pass, even in `make test-rates`, which allows 26 of 96. |
| `TestSimulatedHowOftenViewersWhoCanReachOnlySlowOnesMissTheBase` | **Weaker.** It ran 4 seeds and now runs 2. If one fails, 4 of 20 may. It failed on 1 of 96 both before and after. A low cover is still not excused. |
| `TestHowOftenDecoysThatEachSendOneBlockQueueANewcomer` | **Weaker.** It runs 2 seeds where it ran 1, but its record of 1 in 20 is so small a sample that 10 of 20 may then fail. Any run with under 96% of the pictures still fails it. |
| `TestSimulatedHowOftenAViewerIsToldThatARichMeshHasNoRoom` | Slightly weaker. It still runs 6 seeds, and a run that misleads two viewers still fails it. It failed on 0 of 100 before and 1 of 100 after, which can neither show nor rule out a small regression. The earlier rate is on record, and the known issues list the fault. |
| `TestSimulatedHowOftenAFallOfTheLineThatFeedsEveryoneCostsASegment` | **Weaker**, on the same 3 seeds. It failed on 17 of 100 before and 15 after. A run stops at the first viewer who skips, so a later viewer who skips more than three goes unseen. The reviewer ran all 100 seeds at c8f7ac9c, and also got 15. Seeds 1 and 2 are among them, so an ordinary run goes on to 30. Seed 71 skips five, which the symptom rightly does not excuse, so **the test fails with all its seeds, as `make test-rates` runs it**. |
| The audit's `world`, split into processes, router, disk and group | As strict. With receivers' names set aside, no fault, time or limit differs. |
| The audit allows a member's programme no lag, where it allowed 3 s | Stricter, and a new case shows that a lag of 1 ms is caught. The time of asking is now recorded, and not worked out from two rounded figures. Older records lack it, so they must be judged by the older checker. |
| `TestANewcomerPassesOverABaseThatItCannotFinishInTime` | It follows a changed constant. The same three outcomes are required, and the viewer with a picture is tried at the same age. |
| The playout's `TestStories` | It follows a changed rule: a newcomer is told after two skips. The old limits are still required of a settled viewer, and two new stories hold the newcomer's. |
| `TestAViewerLeftWithAnIdleOriginAndAnotherWhoIsQueuedIsLetIn` | Stricter. It no longer waits for the right reason to appear. |
| The tracker's tests, whose Hellos now state an upload | As strict for viewers who share. A new test covers one who does not, but **not in a surge**. |
| `TestRelayHLSPlaysInHLSJSThroughACache` | Stricter. hls.js gets the forgiving setting only if a response was really cut short. |
| `TestAnEncoderThatCannotKeepUpIsCounted`, `TestTimeWithNoFramesIsCounted` | As strict about the times. The checks of `Made` and `Up` went with those fields. |
| `TestAFileGoesOnAfterAPause` | Slightly weaker. `Slow` was merged into `Dropped`, so dropped frames now count towards its 2 s. |
| `FuzzRTMP` | Slightly weaker. It now chooses no audio track, so no audio reaches its sink. The audio is still parsed, and `FuzzFLV` still chooses a track. |
| `TestTheLargestExperienceFitsInAHello`, `TestWithNoMajorityNothingIsSignedUntilTheOperatorGoesOnAlone`, the extras' `FuzzDecode`, and the tests of the journal's links and indexes | Stricter. The test of links no longer looks in `results`. |

The other changes only add tests or follow a signature. No test file was deleted.

The reviewer wrote the plans `commentaries` and `channels`, and the changes that let the audit's encoder, export and disk survey handle a commentary. **Nobody else has reviewed those.**

## The kick-off crowd, the audit's plans and four loosened tests (2bd5e11 to fd7fb80)

This review is model-made, by a model that wrote none of the changes. A verdict comes from reading, unless it says that something was run. The reviewer did not run `make kick-off`, and its figures here are from others' runs.

| change | verdict |
| --- | --- |
| `TestKickOffThroughTrackersOutlivesOne`: the origin may spend 4 Mbps on visits, where it was 3 (7b2fc98) | **Weaker, but it hides no known failure.** The old limit was below what a correct system could send: a quarter of 200 returns and 286 reports a second, at 3.5 kB each, is 3.4 Mbps. The extra 1 Mbps would let about 1.2% more of the crowd go to the origin unnoticed. Healthy runs gave 2.3 to 2.94 Mbps and overloaded ones 12 to 32, so both limits judge them alike. The commit's message does not mention the change. |
| The crowd dials six first contacts, where it dialled eight (7dc87e7) | A lighter load, and a true one. A viewer's `joinDials` and the page's `FIRST_DIALS` are both six. |
| The crowd says that no segment is overdue (200a2fd), and quotes the Bulletins that it has (c66d645) | A lighter load, and a true one. The unset field had meant that a segment was always overdue, so the crowd asked further trackers sooner than a newcomer does. |
| The crowd's own WebSocket client and timers (7dc87e7) | As strict. It still makes whole TLS handshakes and proofs, and chooses trackers with the viewer's code. Everyone must be introduced, and 99% within a second. **Two gaps are older than this change.** A wait is timed from when the browser really starts, so a crowd that is short of CPU can arrive more slowly than stated. And nothing checks that an offer is answered. |
| `nats` loses its mark for K16 (1e5b5da) | Stricter. It is the audit's excuse that went: the explorer's has not changed for NATs, and its test of K16 is still expected to fail. **The commit says that the plan no longer shows K16, but the known issues record skips in two runs of six.** So the plan can fail, and K16's row now names it. `TestAKnownBugExcusesOnlySoMuch` is as strict, on a marked copy of the plan. |
| The explorer excuses a backlog only up to its last impossible deadline (65d4657) | Stricter, as the last review asked. No test holds the narrower excuse. |
| `archives` rewinds only to segments that were due over 2 s before (58c52ec) | The old check was wrong: it asked for video that was not yet due. The new one is as strict as the promise, but for those 2 s. The plan still fails if it checks nothing. |
| The tunnel of `rough` and `rough-page` drops packets that have no route (a2030f6) | As strict. Routable packets get the same loss, delay and duplication. |
| The new plans (5bf384d), and `readback` (05be6f3) | A checker wrote these. They were not reviewed again. |

The four tests that the last review left weaker:

| test | what was done |
| --- | --- |
| `TestACapTakesUpperLayersFirst` | **Restored for the audience**, which is what the cap promises. `TestAnAudienceKeepsToAnAllowanceThatEndsWithinALayer` holds the mean of 60 viewers to the old bound. Run at the old allowances of 400, 1,100 and 1,250 kbit/s, they took 412, 1,109 and 1,208. |
| `TestALinkThatDipsToATrickle...` | **Back unchanged, as an expected failure** of relay-102. Run: dips of 5 to 11 s queue eight viewers of ten. |
| `TestAViewerLeftWithAnIdleOrigin...` | **Its strict first check is now an expected failure** of state-1, in a test of its own that goes on for three minutes. Run: the viewer says `not_receiving` from 19 to 23 s, 73 to 77 s and 136 to 140 s. It fails on all of 100 seeds. The bug was then fixed, and the old test has its first check back. |
| `TestRelayHLSPlaysInHLSJSThroughACache` | **Restored**, unless nginx logs that the kill cut a segment short. Only then does hls.js get the guide's setting and one fault. That case is relay-106's expected failure. Run once, it passed, and the steady player had no fault. |

The reviewer also made two changes to the audit, which nobody else has reviewed. `world` was split by job, with no change to any plan's steps. And the checker no longer allows a programme to be 3 s out of date, because the guide no longer does. After the split, `rollback` and `overlaps` passed. With both changes, `orders` passed. Each was run once.

## Shocks, the native transport and relays' slack (2bd5e11 to de3ff8a)

This review is model-made, by a model that wrote none of the changes. It read the diff of every changed or deleted test, and of the explorer's checker. `score` and `known` did not change.
A verdict comes from reading, unless it says that something was run. No browser test was run, and the rewritten crowd of `make kick-off` was not read. Changed tests that are not listed are as strict, or stricter.

| test | verdict |
| --- | --- |
| `TestAMeshPlaysOnThroughAJumpInTheNumbers`, now `TestHowOftenAJump...` | **Weaker, needlessly.** It became a rate of 13 in 200. Run on seeds 1 to 200, it fails on 13 at 2bd5e11 and on none at 3dba982. Remove the rate. |
| `TestRelayHLSPlaysInHLSJSThroughACache` | **Weaker.** hls.js no longer has its default settings, and the steady player may have one fault. Without those allowances it would fail whenever the kill cuts a segment short. That case is now relay-106's expected failure. |
| `TestALinkThatDipsToATrickle...`, now `TestADipToATrickle...` | **Weaker than the expected failure that it replaces**, and stricter than the test that passed. Run in its old form, it still fails: dips of 5 to 11 s queue eight of ten viewers. So relay-102 is mended only for shorter dips. |
| `TestACapTakesUpperLayersFirst` | **Weaker.** Its bound on bytes is no longer checked at allowances between layers, which are now drawn by lot. Run in its old form, it fails. The mean of 60 viewers keeps the old bound at all three old allowances, so check that. |
| `TestAViewerLeftWithAnIdleOrigin...` | **Weaker** in its first check, which may wait 10 s more for `no_room`. Run without the wait, it fails: the viewer says `not_receiving` for another 3 s. Its last check is unchanged. |
| `TestAConnectionInUseCanAffordToRepairACut` | **Weaker.** The cut lasted for seven time-outs, and now lasts 1 s. Run with a cut of 7 s, it passes. |
| `TestANeighbourCannotMakeItsConnectionHoldMuch` | **Weaker** in one workload: a burst of 2,000 messages, where it was 5,000. Run with 5,000, it passes. |
| `explore`'s excuse for a backlog | **Weaker, and wider than its proof.** If one deadline cannot be met, all of that outage's segments are excused, for every viewer. It should excuse none after the last deadline that no flow meets. Run with the old checker, both slices pass. The limit of 99% is unchanged, and the bound on downloads is sound. |
| `TestEveryTrackerIsAskedAtOnce...`; `TestARequestThatWasGivenUp...`; `TestABacklogKeepsTheLayers...`; `TestAnOriginThatRefuses...`; the tests of late parents and of carriers | Changed with their private rules. Run in their old forms, the first two fail. |
| The deleted tests and cases of `admission`, `fetch`, `neighbours`, `quality` and `tide` | Went with their rules. |
| The tests of `rtc`'s screen and its filter of acknowledgements | Went with their rules. `sctp` tests the refusals, the bounds on memory and the wrap of 16-bit numbers, and has two fuzzers. |
| `TestAfterAnOutageAFullRelays...`; the merged tests of two fast viewers | As strict. The first keeps its old run, adds a seed and excuses no failure. The second keeps each limit on its old seeds. |
| The marks for base-110 and cdn-1; `TestAViewerLosesNoTimeAtTheFullServersOfAName`; `TestABrowserFetchesAndSharesWhatIsNotVideo` | As strict. All were loosened before 2bd5e11, and are restored. |
| `TestATopLayerWithNoVideo...` (1823e9b) | As strict about the picture. It waits for the same condition, which it used to demand after five segments. |
| `TestAPageWhoseScriptsBreakOff...` (1823e9b) | As strict as the promise. The case that it now avoids was already [a stated limit](../../docs/limits.md). |

## Relays over HTTPS, standby places and the download window (99865c4 to fac1817)

This review is model-made, by a model that wrote none of the changes. It read the diff of every changed test, but compared most deleted files only by their tests' names.
A verdict comes from reading, unless it says that something was run. Runs were in virtual time, with one seed for each case. Changed tests that are not listed are as strict, or stricter.

| test | verdict |
| --- | --- |
| `TestALinkThatDipsToATrickle...`, now `TestOnceALinkHasDipped...` | **Weaker, and hides a loss.** Run with ten viewers on a link that dips to three bases: dips of 3, 5 and 7 s cost 18, 25 and 48 skips in all, and seven or eight viewers lose their places. At 99865c4 they cost nothing. The test checks only the first two viewers' pictures. |
| `TestAViewersFirstPictureFromARelay...ShortSilence` | **Weaker, and hides a loss.** Run without its new wait, it fails in all five phases: a fast viewer skips two or three segments if 2.5 s of silence follow its first picture. It passes at 99865c4. |
| `TestFourSlowDownloadsAreNoStrain` | **Weaker, and hides a small loss.** It lost its mark as a known bug, but the old demand still fails. Run: 54 places fall to 2, twice, for 3 or 4 s, and a newcomer waits 2 s longer. |
| `TestAViewerInTheQueueOfARelayThatIsGoneSaysSo`; `TestTheMeshMakesWay...` | Weaker, with no loss of picture. The first allows other reasons before `no_signal`, by the same deadline. The second has a thin link in place of none. |
| `TestItTakesTheLayersThatItsDownloadCarries` | New, then made weaker: a narrow download may start 2 s later. [The guide](../../docs/operators/relays.md) states that wait. |
| `TestManyCannotFeignAStrain...`; the rest of `relay/places_test.go` | As strict on the whole. The old workload must now pass, under another name. Tests of sockets, and `TestAStrainThatDrewHalf...`, are gone with their rules. |
| `BenchmarkSiege` | Its viewers have an address each, as was meant. Its author saw it fail when they shared one, and **no test holds that case**: among 100 strangers, one of two viewers at an address loses its place. |
| `network/fallback`, `intake_test.go`, and the tests of relays' sockets, referrals, reserves and counting | Gone with their rules. Two promises have no direct successor: that the mesh does not rush to the relays after a pause, and that a viewer finds a server with room behind a full one's name. |
| `admission`, with deference and wariness | Gone with their rules. Scripted parents now refuse blocks when they say that the mesh is full. The tests of liars and of giving up a place are stricter. |
| The seeder's two loosened limits | As strict: both were restored. |
| The seeder's six deleted tests | Five are gone with their rules. **Weaker:** the rule of `TestTrustIsEarnedOnlyOnLayersThatMostChildrenWant` remains, untested. |
| `TestNoOtherLayerIsAskedForWhileABaseIsLate`; `TestItFallsAsBlocksGrowLate...`; `TestHowOftenOneLongQueue...`; `TestAQueuedViewerLooksFurther...` | Weaker, each following a private rule that changed. No check of the picture was dropped. |
| The deleted tests of `quality`, and of shallow links | Gone with their rules. |
| The rewritten tests of `downlink` | Weaker in breadth: one run in place of up to 50 seeds. The limit on the queue is stricter. The loss on wide, lossy links is listed, as base-86. |
| `TestLateFramesMeanAFullDownlink...`, now a unit test | **Weaker.** Run in its old form, it fails: adverts that come late in bursts no longer show a full download. The cost to viewers was not measured. The peer's calls of `CheckTimer` are untested. |
| `explore` and its two slices | The search is stricter, and the slices keep their limit. Both now excuse a trial that no system could serve. |
| `wantNoSkip` in `origin`, and the Makefile | Weaker under the race detector, which no longer counts skips. `make test` also runs it without, to the same limit. |
| `TestABrowserThatLacksSomething...`; `TestAPageWhoseScriptsBreakOff...` | As strict about the picture. The second now tolerates a syntax error from the broken page. |

## The group of origins, the new feed and HLS (since 4beecc4)

A model that wrote none of these changes reviewed them. A verdict comes from reading the old and the new test side by side, unless it says that something was run.
Not every line was read: the long rewrites in `dashboard`, `video/hls` and the core's timetable were compared by name and by sample, and no browser test was run.

### Failure rates in place of pinned seeds

- **The records are true.** 14 of the 21 were measured again on the code of 4beecc4, on every seed on record, and each gave exactly the recorded count. The other seven are tests of `core/peer`, and most run a whole mesh.
- **The limits are right.** Ten were worked out again by a separate program. Those that the tests or the journal state were the same.
- **A worse fault fails them.** With the tide's `pull` at 0.5, 50 seeds of 50 fail where 9 may. With `believedGreed` at 2, 100 of 100 fail where 21 may.
  `vouchedContacts` at 7 and `firstDoubt` at 0.1 pass, and rightly: on every seed on record, the three rates that were measured did not rise.

| test | verdict |
| --- | --- |
| Each story's limits | Unchanged, but for the next two rows. A fault that doubles from 1% to 2% is seen by neither the old tests nor the new. |
| Nine liars in twelve | **Looser in depth.** The old test let no run be short by over a second. That was already false at 4beecc4, on seed 523. |
| 130 steady liars | Stricter. The old test was expected to fail by any amount, and this one bounds the loss. |
| The symptom `the audience had 9` | It also excused 9.5%, and now wants two digits. |
| The two rates in `lab/sim` | Fair, though they were made after a seed had failed. They fail on 3 of 60 and 2 of 40 seeds at 4beecc4, and on 5 and 4 at 684b8ef. That is within chance, but so few seeds would let either rate rise fivefold. The first's symptom does not bound how many viewers fall short. |

### The origin

| test | verdict |
| --- | --- |
| The publisher's tests, replaced by `internal/ledger`'s | **Sixteen tests of promises had no equal, and are put back** in `past_test.go`. All pass. They cover repeated lost disks, an interrupted recovery, damaged folders, every point of two saves, wild receipts, replays, rivals, a lost disk's format, drift (for one hour, not three), a feed that returns or was replaced, and the two waits of a save. |
| A lost disk with no gap | As strict, of the group: blank, backup and image, in the model and on real sockets, and a segment in flight with no witness. The tests of waits and witnesses went with their rules. |
| The encoder's tests in `ledger/ingest` | The limits of pace are unchanged. A backlog is now owed its numbers and not its video, as the promise is. **Five are put back** in `outage_test.go`, and pass. One is of a request that was held up, which only a stub had tested. |
| The model's excuse for a request that was held up over a lost disk | Right, and narrow. It applies only to one origin, and never excuses a number that is signed twice. |
| The model | It was read, and checks what the promises say. 1,400 seeds with witnesses, resignations and repeated changes of members also passed, in a test that was not kept. Its later changes (1cddc22, 898e405) only add faults and a plainer encoder. |
| `programs/origin` and `TestOriginKilledAtRandomHasNoGapReuseOrLoss` | As strict in what they promise. The clock's tests now allow 1 s for a busy machine, and the ledger's hold reboots and steps to 100 ms in virtual time. The backup that is restored in place is no longer taken while the origin runs. |
| `packaging/test-deb` | As strict. No skip across a lost disk is now wanted of the group. |

### Viewers, relays and the page

| test | verdict |
| --- | --- |
| Pauses | As strict or stricter, given that only a signed promise is now a pause. Deadlines after a promise are held to 100 ms, and the skips of a jump are counted exactly. |
| A new clock | **Weaker, since the product is.** A viewer is dark until a tracker answers, where it used to play on by a guess, and a small step may cost one skip. Nothing may be late, as before. |
| No tracker for hours | **Weaker, since the product is:** five hours, where it was a day. The bound on playing early had gone too, and is put back as half a segment plus the clocks' drift. |
| time-2, time-6, time-30, screen-1 and screen-15 | Expected failures that became tests of stated limits. Each now has a bound, but none of these was mended. |
| The page's size | **Looser**, by 40 kB. |
| The census, relays' counts, `doctor`, links and the page's keys | As strict, or stricter. |
| `TestAnAddressHasOneContentEvenIfANumberIsUsedTwice` | **Weaker, and accepted.** An address that follows from any one manifest cannot also hold a digest of the video. A new encoder, clock or pause begins another run, so it takes one origin on an image that is seconds old, and an encoder that shows no receipt. It is among the limits. |

### The feed

| test | verdict |
| --- | --- |
| Faults of a film's or a finished playlist's server | A hang-up, a segment cut short, a stall and a loop's failing last segment had lost their tests. They are **put back** in `faults_test.go`, on pictures, and pass. |
| `TestAPlaylistThatIsOpenedAgainRepeatsNothing` | It had come to let 24 pictures go, and 7 were lost at a stall. That was mended in 6bf80b4. The test again wants every picture, and passes. |
| Sound, captions, loops, secrets and listeners | As strict, or stricter. The tests of checksums, second calls and the second pipe went with their rules. |

### The audit, random kills and the package's lost disk

These were model-reviewed at 3fdee07, by a second model that wrote none of them. No plan was run. Saved records of eight plans were judged again under tighter rules, and the rest was read.

| test | verdict |
| --- | --- |
| The audit's plans that existed at 4beecc4 | No fault, timing, audience or numeric limit changed. `no_signal` is a new check, and the check of `428` went with the Standby header. The television now asks as a cache does, so the audit no longer sees what a direct player is given. |
| A lost or copied disk, for one origin | As loose as the promise: any jump is allowed, and reuse still fails. A jump is not required, only that no number is used again. After a jump, due times rightly need not follow the numbers. |
| `410` | **Looser than need be.** After a lost disk any number of fresh segments may get it for 10 s, where [the guide](../../docs/developers/ingest.md) says two or so, and the records have at most four. Any segment that is 5 s old may get it, even if the origin was dead or frozen. A refused segment is owed to nobody. In `match`, this hides one that was refused with a second left, after the 3 s hold that is said to lose no video. |
| Reports across a jump | **Looser than need be.** When disk and encoder are both lost, a viewer may pass over any number since the previous loss, however old. With the report of a segment 16 s older than the loss taken out, the record fails only the check of deadlines. The records also pass if only segments that were not yet due at the loss are excused. |
| `off_air` in a pause | **Looser than need be.** It is not checked for 10 s after the origin returns. The records also pass with 4 s, which gives `match` 1,176 more checks. |
| `rollback` | **A little wider than need be.** The two `410`s and the later end follow from the jump. But reuse is excused from 46 s, and begins at 49.5 s, so this plan would not notice the loss of the 3 s hold. The excuse for an uneven due time now also covers one that is far from its place, which the record does not have. |
| `twins` | **Weaker, since the product is.** It passed at 4beecc4, and no changed promise excuses its failure. Its story is unchanged, only its one observation is excused, and it fails once num-14 is mended. `tracked-twins` is an easier case, and does not replace it. |
| `TestOriginKilledAtRandomHasNoGapReuseOrLoss` (5539aba) | Fair. The kills and the feed are unchanged, and reuse, a lost acknowledged segment and video announced unsaved still fail. A gap passes only for segments that were dropped, and only if the next waited 4 s, where the promise would allow asking for 4.9 s. |
| `packaging/test-deb`, a lone origin's lost disk | **Looser than need be.** It wants the jump in the log, and then 20 s with no skip. But nobody watches the 8 s that it now sleeps, so nothing bounds the skips or shows that the encoder's segments came back. The group's stage wants no skip, but does not check that its background command removed the disk. |

## The mends from 8aeb2c4 to 7a8dd96

Each of these mends was taken out, and a new test then failed, but for base-90's and the `until` case of sec-85, which only their authors saw fail. Nobody tried that for the test of `HeldBack`.

| test | verdict |
| --- | --- |
| The split of `recover_test.go` (d0b5a83), and `watchersSkipAtMost` (76fb22f) | As strict. Lines were moved, and the limit is still 2 on 24 seeds. |
| The tests of `doctor`, the store, tickets and the origin's check | They only add cases, or follow new signatures. |
| `TestAFilesSoundIsNotLostInItsOwnPipe` | As strict. It has lost its mark, and still catches the bug. |
| `TestAPageThatIsKeptWaitingDoesNotRunOnEarlyAcrossASkip` | It has lost its mark. It still passes with one part of the mend taken out, which the test beside it catches. |
| `wantOnTime` (120dc9d) | **Looser on a slow computer**, which may have three segments unreported until the oldest is 1.6 s past due. Two reviewing models found that right, by reading: [screen-80](../bugs/screen-80.md). |
| `TestANewcomerGoesOnLookingForTheMeshFromARelaysQueue` (a2d1658) | An expected failure whose scripted relay could not show the mend. What replaces it is stricter for a short queue, and leaves a long one to the next row. |
| `TestEveryNewcomerInALongQueueLooksForTheMesh` (083ae8d) | A fair correction of an expected failure: in one minute it could never have passed. It has two, and still fails. |
| `TestSimulatedOutageInAFullMeshPutsNoWatcherOut` | Stricter: 24 seeds for 8, with the same limit. |
| `TestLiarsWhoSitOutAFreezeOfTheOriginCannotTakeThePicture` | Stricter, by a freeze of 3 s. A longer one is a new expected failure. |

## The encoder's inputs (30793d0, c53ed07, c884576, 721f129, 1218b5a)

The package passed three times under the race detector, with every core kept busy. The first, third, fourth and fifth below fail on the code before, and the second passes, as they should.

| test | verdict |
| --- | --- |
| `TestAPlaylistThatIsOpenedAgainRepeatsNothing` | Stricter. The old form wanted 160 pictures of 150, so only a repeat could end it. The new one forces a second opening, and wants every picture once. |
| `TestAPlaylistOfMP4FragmentsKeepsItsSound` | As strict, over the same frames. Its server answers only ffmpeg, so the lag must still be learnt. |
| `TestAPlaylistOfMP4FragmentsHasSoundFromItsStart` | Stricter: 150 frames for 100, and four kinds for one. |
| `TestSlidesAreShownInTheirTurnHoweverSlow` | Stricter: the old case, and one with less room. |
| `TestAFileKeepsItsSoundThroughAChangeOfCodec` | Stricter: exact counts, four changes, and `concat:`. |
| `TestTheValueOfARarerOptionIsHiddenToo` | The same, without its mark. |
| The tests of what is passed over | **None had a live source with a film's ending, or a server that takes one caller**, so they missed [feed-28](../bugs/feed-28.md) and [feed-29](../bugs/feed-29.md). |

## MP4 playlists, a relay's queue, secret options and the audit's tallies (99f9b59, 18b72e2, d10ec28, c6871a3)

These were judged by reading, and the mended programs were run as real processes.

| test | verdict |
| --- | --- |
| The audit's `world.go` | As strict. No check or limit changed, and a tally still outlives its encoder. Plans `both`, `players` and `page` held, in one run. The audit no longer uses the default folder, `/dev/shm`. |
| `stored_test.go` | Only added to. Its playlists have no gap in their sound, so it missed [feed-25](../bugs/feed-25.md). |
| The tests of the fallback and of a relay's places | Only added to. |
| `TestHeadersOfSeveralLinesAreHiddenOrRefused` | Stricter, by three cases. |

## The tests that were put back, and an origin that loses time (e790d6c, d6be7e7, 1aa25cc)

| test | verdict |
| --- | --- |
| `pause_outage_test.go` | Stricter than before 4db6e95: it wants `queued` alone, and that old form passes too. The scripted viewer is as it was then. The three tests that went belonged to the rule that was undone; an origin that hangs up behind a cut is now tested only at the tracker. `TestAnOriginThatIsFrozenOrHasLostItsPowerIsOffAir` **passed at 4db6e95 and is now an expected failure**, which the README lists. |
| `rename_test.go` | As strict as before 4db6e95, with the same mark, now time-15's. It calls the tracker's handler itself, so only `ended_test.go` tells a reset from a hang-up. Each fails with its half of the rule taken out. |
| `town_test.go` | As strict: with no time lost, every node's clock and alarm are as before, and no limit changed. The new test that uses it fails in three cases with the mend taken out. |
| The pinned runs of the four lotteries | They have the limits and runs of before a97a202, and pass whatever `LAYERMESH_SEED` says (0 and 7 were tried). **On other seeds the eased limits are still all that must hold**; test-7's expected failures show the difference. |

## Off air with missed deadlines (4db6e95)

| test | verdict |
| --- | --- |
| The scripted viewer | **Weaker, and wrong.** It allowed `missed` while `off_air`, which the record's format forbids. Put back, and the program mended: [time-16](../bugs/time-16.md). |
| `TestDeadlinesAreReportedWhileTheOriginIsCutOffFromItsTracker` | **Weaker.** Its check for `off_air` had become an expected failure, though it passed before. Put back; it now wants `queued` and nothing else. |
| The two tests of a replica's answer | The first no longer checked an age over 1 s. The second lost its mark, though viewers still said `off_air` in its case. Both are back in their old form. |
| The tests of time-14 and relay-21 | New, and kept. |

## Early stills, replayed offers and the admin token (44d9702, 6c63892, e4faaf5, 729d80a, 26c8441)

| test | verdict |
| --- | --- |
| The model in `pace_test.go` | As strict about lateness and running. It excuses an early picture that is hidden, as it must: its old form fails on one such. With the mend taken out, three tests fail. **Its three cases of skips were too few**, and it missed the end of some seeks by rounding: see [screen-22](../bugs/screen-22.md). |
| screen-15's expected failure | Narrowed to picture-in-picture. Both its old cases are in a test that must pass. |
| `TestOfTwoWhoDialAtOnceThroughNeighboursOneAnswers` | As strict. Its old form fails only for want of the new signal. It still fails if a seal leaves out the destination. |
| `TestAPastCarrierCannotEndADialWithAnOldOffer`, `TestAProxyThatLeavesNoSignDoesNotOpenTheDashboard` | Only their marks went. Each fails with its mend taken out. |
| `TestDashboardAndIngestAreClosedToThePublic` | Stricter, and fails if loopback is let in again. The two tests of a connection's user went with the code that they tested. |
| The floods' `get`, `broadcastClip`, `playClip` | Read, and not run in the old form. The first gives the token for `/metrics` alone, and the others were only split. No assertion or limit changed. |

## Word of a pause, and relays (eefde36, a426a97, 5b2d1ee, d2820d8, 4249a6a)

Read, and run in the new form only. Each that lost its mark was required to fail before the mend.

| test | verdict |
| --- | --- |
| The tests of time-9, time-12, relay-14 and relay-15 | Stricter: only the marks are gone. |
| `TestAStrainOfThreeViewersOrUnderAnEighthOfThePlacesCostsTheFirstNothing` | Stricter: its mark is gone, and it has two more cases. |
| `everyCase` in `status` | As strict: every rule is checked for both values of the new fact. |
| The scripted viewer, the relay's crowd, and the wire's sample Introduction | As strict: each only gains a field. The scripted tracker could not hang up, and so missed [time-15](../bugs/time-15.md). The crowd's origin never changes its clock, and so missed [relay-21](../bugs/relay-21.md). |

## Bytes saved (af09f68), and the audit's own limits

| test | verdict |
| --- | --- |
| `TestFigures` | As strict. Its old form fails, only because it claimed video that was never made. Its fixture now makes a segment a second, and the figures that it expects are the same. |
| `TestNothingIsSavedOnAViewerThatTheOriginFeeds` | Stricter: it keeps its case, wants an exact figure, and so catches one that is too low. Both new cases fail with the mend taken out. |
| The audit's `saved_bytes_total` | Its limit of 1 s of video is restored. It failed twice before af09f68, and passed after. |
| `rollback` and `nats` | Narrowed. A reuse is excused for only a second after the viewers can be reached, and misses only up to a tenth of all that is owed (`TestAKnownBugExcusesOnlySoMuch`). |
| R4 and R5 in [the list of promises](../../docs/promises.md) (5e9a469), and the README's fifth | **Weaker**: the first two were reworded to fit the program, and the third had lost "is let in as room returns". All are restored, and the verdicts on R4 and R5 say what is not kept. The other 82 rows are as they were first written. |

## Running the relay's and the swarm's tests apart (63a91ca, 954016e)

Read, and not run in the old form. No test is left out: the two patterns match just those two packages, which keep `-race` and `-count=1`. No assertion, limit or seed changed,
and the timeout falls from 20 minutes to 10. The swarm's tests are no longer alone, which is a little harder on them.

But **both now run in easier conditions, and the relay's move hides a known fault.** On a host that is short of CPU, [a viewer takes its download to be full](../full-parents.md#left-a-host-that-is-short-of-cpu),
and skips runs of up to nine. The other packages' load was an accident, and a poor test of that, but nothing has taken its place, and the README's limits do not name it.
It needs a test of its own, with late frames on a virtual clock.

## From 3928d2c to 1053376

| test | verdict |
| --- | --- |
| A hidden tab | **Weaker**: it passed with the mesh on the page's own timers, which are throttled. It now fails so. |
| The clock's jump; each answer counts once (c63561b) | **Weaker**: they passed if answers from before a jump still counted, or if a Hello stayed unanswered for ever. Each now fails so. |
| Blocks that only pests get (0830cbe) | **Weaker**: it allowed 10, of any layer, where 60 seeds give at most 3, and passed with 8 when repeats could be queued. It now allows 6, and none of the base. |
| A jittery path (06a5f68) | Right where a picture is required. But the test that needs no luck had lost its unlucky paths. It has them again, and passes on 60 seeds. |
| `make test-deb`'s wait after a lost disk | **Weaker**: it looked away for 10 s. It now watches, and allows the one skip that the guide owns to. It had none. |
| The layers of imports | Stricter between folders, but **had lost the order within them**, which is back. Some of a viewer's parts now import `serving` and `wire`, by design. |
| The tide's liars (cec8946, e48d056) | A tighter bound on an easier case: an even graph, and a minute's mean. The old form passes. security.md now gives the 0.3 of an uneven graph. |
| Gloomy parents (9fbb84f) | Stricter for ample links. For poor ones, 4 of 20 may now take over a minute to leave, which is by lot. The old form passes. |
| The origin's lotteries (eb9f420) | Stricter on average, which is all that a lottery allows. Read, not run in the old form. |
| Congestion's stories (6c1e582) | They follow a changed rule, and the new story fails without it. A viewer with one parent can no longer tell a pause from its own strained link. |
| A child that made way (d691214) | Stricter: it fails if the cooldown lasts no time. |
| Sharing's budget; a child hears once | As strict, by reading. The child that shares nothing has a test of its own. |

`TestAnUnknownLinkIsFoundAndNotFlooded` fails with `LAYERMESH_SEED=51`, and **the system is at fault**. On a link of 80 kB/s the estimate grows untested to 125, and the viewer tries a layer
that needs 112. A jam needs a whole epoch of late frames, which themselves come late, so it asks on for 1.5 s. In 5,000 runs the worst queue had a median of 0.59 s, and was over 1 s in two.
The bound stands, and this is not mended.

## Up to fa81884

The attack on the census was eased in d2aaec9, to allow twice the census's own margin. **That hid a wrong answer**: the guide said that the count is
exact up to 2,000, and 131 read as 139. Any margin would have done, too. 250c8e8 mended the census and restored the check. A count of nobody still
passed, as did a lone tracker, which shows none, so it is now bounded from below too, and not claimed for a lone tracker. Two stricter forms failed,
each once: they wanted reports at once, and then from 10 s on. But the census rightly says "unknown" while all are joining, and when 100 liars of 107
fall silent.

A second reader checked that, and two changes to the lab, at fa81884:

| change | verdict |
| --- | --- |
| The census under attack (7c58d57) | Stricter than any form before 6cabdcb: the upper bounds are the first ones, and a lone tracker had passed only by showing nothing. But it is **weaker than 6cabdcb, by more than its reason needs**. One report at any time now passes, and with one liar that came in the first second. A lone liar who blanked the figure from then on would pass; in our one run it stayed known. With 100 liars it was unknown for the last 5 readings of 16, as the guide allows. |
| A simulated viewer's return to a tracker (39a0cc4) | As strict: no limit changed, and the slice gained a seed. The model is kinder, but rightly, as the real tracker also replaces an old socket. Its new test fails without it. |
| The busiest simulated second (ec861e2) | As strict: no limit changed, and no byte goes uncounted. It only stops several seconds' sending from being counted as one. Its new test fails without it. |

After 76b3a97, the browser's test of an origin that restarts passed once and then **failed once**. It waited for a skip or `off_air`, but since
95430c7 a viewer alone with a dead origin guesses no skips, and says `queued`. A second reader agreed that the test was at fault. Its replacement also
accepts `queued`, if the video has run out since the kill, which was that reader's condition for calling it as strict. It asks more of the return: new
frames, two new segments, and a state that allows a picture.

## From a3909a5 to 76b3a97

| test | verdict |
| --- | --- |
| A parent that sits on manifests is shunned (removed) | The old form fails, only because nobody is shunned now. Its replacement is **stricter in what the viewer gets**: it has three tricks, not one, and a stranger must be let in at every moment from 4 s to 60 s, not just at 8 s. It no longer requires that the liar goes, unless there is a parent too many. |
| The four tests of withheld manifests | Each fails at a3909a5. We took out eleven parts of the new rule, and the tests of `peer` catch nine. "A parent too many" passed without its rule as first committed, and fails without it since b02e585. The explorer's slice catches neither of the other two. The reader added a test for one, that an answer which may be to an abandoned request is not timed. **The other has no test**: that a witness who is then discredited no longer counts. |
| False Needs cannot keep the base | Stricter in what it asks: the old story, seed and limit are among its 192 runs, and the old form passes. Only its new stories of seven liars have a looser limit. It passes on 200 other seeds, and fails without either new rule. But **it guards less**: it now passes without doubt, or if a greedy child's needs are counted, since the new rules save the base anyway. Other tests catch the first. None caught the second, so the reader added one. The bound on offers is caught only by the explorer's slice. |
| A viewer that arrives before the broadcast | As strict. Only its setup moved, the assertions are the same, and the old form passes. It and the new test beside it catch each of the three parts of 2127658 that we took out. |
| A viewer that hears nobody as a pause begins (76b3a97) | **Eased, and rightly**: it lost its case of a viewer with other viewers for parents, whose reprieve was the cause of AB. The README again owns to that loss. The fix also left two nearby tests short of the rule that they were for, so the reader gave them the origin for a parent. |
| A poor corner; two parents who lie | The same steps and assertions, in shared helpers. The old forms pass. |
| New tests of earlier fixes (a36cbe6, be85a1e) | The six of `peer`, the two of the gauge's draining and the one of standing each fail with their fix out. We did not try the gauge's two of liars. |

## From 4410f7e to 17fc90c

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

No test of its own package fails without these: either use of the gauge's `draining`, its two guards against liars, doubt in a child's standing, or
any of 6b6a2ca, e347271, cb41364, 7b306cc, 29f5a71 and c710a79. We did not try whether the simulated tests notice.

a36cbe6 and be85a1e then added a test for each but 6b6a2ca. The lost base blocks were [a fault of the origin's
ranking](../origin-seeding.md#false-needs), mended in be85a1e and 6761521.

## From 7b4ef4d to aeaf719

From cd9d8ff to aeaf719, one test was added, of the tracker's limit; it does not try the ways round it (X). The checker then wrote these two
(135b885):

| test | verdict |
| --- | --- |
| False Needs win little more than a fair share | Replaces "False Needs buy little", below, and is stricter. Three liars of twelve get 0.27 of the blocks by needing the newest segment, and 0.42 by needing those nearly due. Each half of 19f09b3, taken out, fails one case (0.48 and 0.51), on each of 30 seeds. It still passes if only one of the two places that disbelieve a greedy child is taken out. |
| Only a tight mesh leaves the oldest segments | New. It fails at covers of 2 and 3.5 without aeaf719, and at 1.5 without the rule. |

A second reader repeated those edits at 8d1a883, on the tests' own seeds, and got the same figures and the same failures. **Both tests are sound, and
each fails without its defence.** The first's limit of 0.47 for the segments nearly due records what liars still win (S), and is well over their fair
0.25. The second does not bound how much a tight mesh leaves: it passes with `lostCause` at 0.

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

## From 61066ad to 6f4497f

From 61066ad to 6f4497f, the explorer, the score and the scenarios did not change. We ran the old form of each of these tests on the new code:

| test | verdict |
| --- | --- |
| A feed that stops | Stricter in most ways: four cases, two minutes, and no state but `off_air`. But it now lets the last two segments be skipped, even if only the encoder stops. The old form passes. |
| An answer that waited at a frozen tracker | Stricter: the same waits, on either leg, with silences after. The old form passes. |
| A newcomer whose parents are as new | The same assertions, with the newest segment in place of the flag. Read, not run: the flag is gone. |
| The last of many parents is no witness (removed) | The old form fails, and rightly: it required skips in a true pause. The stranded viewer's test replaces it, and is stricter. |
| A parent that speaks of newer segments (removed) | The old form fails. Its replacement needs a tracker or a choke, so it is **weaker where every tracker is silent**: the viewer then stays `off_air`, as [the journal](../pause-detection.md) admits. |
| A flood at top priority, whose honest children now send receipts | Sound. The old form fails, with 14 to 16 blocks of 20, but its children never sent the receipts that the protocol asks for. The limits are the same, and it fails under the same two edits to the defence as the old one did. |

## From 3545051 to 421d0a1

dbcc816, 26f1253 and 421d0a1 each add one test and alter none. 26f1253 has the tracker say whether the broadcast is on: the explorer's seed 4389 has
two violations before it, and none after. But the tests of `tracker`, `wire` and `peer` all pass with a tracker that never sets the flag. It rested on
any one viewer's word, and outlasted the last reported picture by 20 s; [it is gone](../pause-detection.md).

From 3545051 to 84df7ad, **no limit, timing, workload or seed of a fault test was eased, and no assertion was lost.** The audit, the score, the
liars and the scenarios did not change, nor did the explorer's thresholds or draws. The core's older tests only gained cases. These did change:

| test | verdict |
| --- | --- |
| The explorer's slice (d2c02c2) | Stricter: seeds 1 to 18, not 10, and four that once failed. It is still chosen to pass. Seeds 19 to 30 were clean at 22722d7. |
| A return from the queue, added in this span and rewritten twice (ba515c9, ef7c958) | The last form tells a different story, and no longer sends the viewer back to the queue. But it hides no failure: both earlier forms pass at 22722d7. |
| The shaped uplinks of `make test-netns` | The burst now grows with the rate, but only above 8 Mbit/s, and that test's fastest home has 5. |
| A half-renewed certificate; the swarm's packets | Moved, with their assertions. The first now checks which certificate is served. |
| The solver's random rounds | They no longer draw a `Speed`, which has no effect without `Haste`. So the rounds differ, and the assertions do not. |

## Earlier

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

## The transport's bounds on strangers

| test | verdict |
| --- | --- |
| `prying-offers`, whose scanners stay for up to 10 s | As strict. No assertion changed, and the trap that must stay unsprung is open for longer. |
| `TestHalfOpenAndUnusedConnectionsAreBounded` | As strict. It still asks for an exact count, which is 16 more now that neighbours' offers have places of their own. It passes with any rate of answers, so `TestAViewerAnswersFewOffersASecond` was added. |
| The `pester` flood, whose children came to finish their long frames | It had lost the unfinished ones. If all sent those, all but 16 would now be closed, and the flood would be weaker. So one child in ten does. |
| Numbering: `TestARestartWaitsOnlyUntilItKnows`, in place of `…OnlyWhenOffAir…`; `DamagedFile`, `CatchesUpFromTheMesh`, `KnownCopy`, `ResumesByDefault`, `FirstEncoderChooses` (898339c) | As strict about numbers, and `KnownCopy` is stricter by one. They now allow the 5 s of listening, since signing at once was the bug. The first pins each wait to the nanosecond. |
| `FeedOutlasts…` and `RecoveredFolder…`, which now have a viewer | **Easier**: they once required no gap on the receipt alone. That was given up as unsafe, and is kept as an expected failure, `TestALostDiskWithNoAudienceLeavesNoGap`. |
| `FaultsAtEveryPointOfAWrite`, `FuzzTracker`, and the emulator's waiting while the origin listens | Sound. The first now checks that its count covers a whole write. The second spares only answers to the origin. Segments that wait in the third are still scored by when they were ready. |
| `TestStandbyDoesNotCauseAReuse` | **It had stopped testing anything**: deleting segments no longer makes an image. It now brings back the old record too. |
| `TestPublisherAgainstAModel` | It was kind to the rule: no replay came over 0.75 s before an honest viewer, nor before one at all after an image. Replays now come at any time, but for an image that ends where an encoder was cut off, which is an expected failure. |
| The simulated restart after a step of the clock, which was not kept | The simulator does not run the code that keeps the clock. `TestARestartAfterAStepOfTheClockKeepsTheBroadcastsTime` has the same steps, and requires that the clock does not move at all. |

## The mends to time, skips and the base's rank

| test | verdict |
| --- | --- |
| The signs of congestion, the link's verdict, and a block that crawls in | Gone with skipping on trust, which was all that they served. Nothing else read them. |
| Skips on time for a congested viewer; a pause that costs it a minute; the timetable's grace | Stricter. Each deadline must be reported for two minutes, not one, on a dead link too, and a pause may cost nothing, where it could cost 3 or 60 segments. |
| A segment that comes after its deadline was reported | Moved to `playout`, with its assertion. |
| Skips on a slow link, in the simulator | Stricter: every old case, on both wires and for longer. It now runs. |
| "Six skips are sat through" | It asserted the bug. What a viewer is told is now held to three, and its place to the old six and seven in a test of its own. |
| The replica's smoothing | Gone with the smoothing. Its successor requires the truth to lie within narrow bounds, through the same delay and change of clock. Nothing checked that a viewer or a relay heeds both bounds; two tests now do. |
| Slow paths to the tracker | Stricter in wanting a picture, and **weaker in allowing it to be a round trip early**, even where that is a queue. The queue is now an expected failure. |
| A passing spell of slow answers, from 2.5 to 4.5 s | **It had lost its case**, in which a viewer now plays early and does not wait. That is back, in a test that wants pictures on time as soon after the spell, for as few Hellos. |
| A young upper layer is spread first | It asserted the rule that [base-4](../bugs/base-4.md) reverses. One expectation is turned round, one case is new, and the rest are unchanged. |

## Relays and HLS

| test | verdict |
| --- | --- |
| `BenchmarkSiege`, whose exemption for latecomers was widened after `slow-from-100` failed | **Weaker.** It is restored, and that case fails again: they played 10 segments of the 15. It is K42, with an expected failure in virtual time. |
| `TestARelayWithoutTheStreamSendsItsChildrenAwayButNotInAPause` | **It had lost its forged notice**, which the peer now checks. `TestOnlyAGenuineNoticeIsToldToTheDriver` has that. |
| `TestHLSIsRefusedUntilItsDebtIsPaid` | The same count, but it no longer saw a refusal over HTTP. `TestAServerWithNoUploadLeftSendsThePlayerElsewhere` does. |
| `TestNobodyIsIdleWhileTheRelayHasNoBaseToGive` | Sound. Its old pace kept children at a relay with no base, which is relay-3. It still fails if a manifest counts as a base. |
| `TestOneSourceCannotHoldEveryPlace`, `TestItLeavesItsRelayOnlyOnceTheMeshHasProvedItself`, the doctor's `TestRelays` | As strict. Each makes its old assertion a step later, or beside new ones. |
| `TestASegmentThatAnotherServerHasListedIsWaitedFor` | Sound. Its server is now said to be in touch. One that is not has a test of its own. |

## The screen

| test | verdict |
| --- | --- |
| `make soak`'s probe | Stricter. Its 99% is now of what was shown, and not of what came, and it fails if a tab runs dry with no skip. No other browser test had an assertion or a limit changed. |
| The new tests of when pictures are shown | They hold each picture to 100 ms, but **excuse three for each stall that the page measured, and three more**. `TestNotEvenOnePictureIsLateAfterAFreeze` excuses none, and is expected to fail. They missed [screen-8](../bugs/screen-8.md) and [screen-9](../bugs/screen-9.md). |
| The tests of K49, screen-6, sec-6, old captions and removed players | Each fails with its mend taken out. |
| `TestLongSegmentsPlayWithoutFreezing` | It still passes when only 4 s are kept behind a segment of 6, so it does not pin the rule that the segment before the newest is kept. |
## The mends to files, the feed and `watch`

| test | verdict |
| --- | --- |
| `TestAPausedPlayerLosesTheOldestFragments`, removed | It asserted the silent loss of [watch-1](../bugs/watch-1.md). `TestWatchReportsWhatAPausedPlayerLoses` is stricter: every loss must be reported, and leave no hole. |
| `TestAStuckOutputCostsSegmentsAndNotMemory` | As strict about segments, and still requires giving up. It allows a minute of events more, which is the mend of [watch-2](../bugs/watch-2.md), and now asserts that bound. |
| `FuzzReadMatroska`, for `FuzzReadAVI`; the two tests of `output` that play through ffmpeg | The same assertions. Only the format, the calls and a request's host changed. |
| `TestWatchHandsAReadyPlayerNothingLate` and its neighbours | **It passed if nothing was played**, and counted its own reader's wait for a core. It now wants six segments, timed by the kernel, within the same 100 ms. All run until they have seen enough, and not for a fixed time. |
| `TestWatchOutlivesAnEmptyUpperLayer`, `TestWatchPlaysOnWhileItsReportIsNotRead` | The same assertions, though each now ends at an event and not at a time. |
| `TestWatchReportsWhatAPausedPlayerLoses` | Stricter: it checks the state at each play too, and fails if that stays `playing`. |
| `TestRecordingsThatBeginTogetherAreNotMixed` | It fails with the lock taken out. |
| `TestAnExportReplacesOnlyAnEarlierOne`, `TestOnlyNamedPagesMayReadTheHLSAddress` | Each fails with its check taken out. |
## Hostile neighbours

| test | verdict |
| --- | --- |
| `TestAnOldBlockIsNotRiskedOnADoubtfulParent` | As strict. The refusals are now of another block, since a parent that has refused this one has had its turn, and would be passed over whether or not it was doubted. The cases and answers are the same. |
| The false Needs tests | As strict: the old cases keep their liars, spare time and 32 seeds, and a larger origin is added. `make floods` has them from 100 addresses again. |
| The withholding test | As strict: under 8 skips became at most 7. It now stops at the first phase that fails. |
| `directory_test.go` | Only an argument's type changed, and two tests are new. |
| The attacks on whole meshes in `core/peer` | Unchanged, but `make test` now runs them without the race detector. They have one goroutine each. |

## The later mends to the base

| test | verdict |
| --- | --- |
| `TestSimulatedPoorCrowdPutsNoWatcherOut`, which came to count skips only after the crowd's arrival | **Weaker, and needlessly**: it holds on 72 seeds without that. It is restored. Without the mend, 56 of them fail. |
| `TestTheNewestAndThoseWhoBringLeastAreShedFirst` | As strict. Old hands are exposed for as long as before, once their patience is over, and none may go sooner. |
| `TestSkipsAreOnTimeWhenABacklogEndsAPause`, from 8 offsets to 64; `uplink-stall`, from 8 seeds to 24 | Stricter: each keeps its old cases. Both are expected failures that a lucky deal had hidden. One seed of `uplink-stall` in six fails. |
| The two tests of narrow downloads, now one | As strict: the same seeds and both limits. Eight fresh seeds pass. |
| `TestSimulatedAudienceThatReliesOnRelaysGetsTheBase` | Not eased, but one seed of a scenario that fails on others. It guards against a collapse, and no more: see [K26](../bugs/K26.md). |
| The explorer's limits and draws | Stricter. The base is owed from a cover of 1.40, not 2, and after any outage. Old seeds draw what they did. |

## The audit's checks that were eased after they failed

These were judged by reading, and by doctored records. No plan was run again.

| check | verdict |
| --- | --- |
| `saved_bytes_total`, from 1 s of video to 8 s | **Weaker, for a true reason.** A viewer reports every 7 s, so the first limit asked what a census cannot know, and F8 now says so. But the margin is thin: 1.1 MB was seen, 1.2 is allowed, and the bug gave 1.9. Nothing catches a figure that is too low. |
| A stopped encoder's unheard last answer | Right, since a number that was played is no gap. But **it was too wide**: any picture would do, even a segment that had been signed under two numbers. It must now be one with no other number (`TestAnUnheardAnswerExcusesNoSegmentThatHasTwoNumbers`). |
| The time taken to read upload counts | Sound. It adds only the measured time of the first reading, which gives the longest that the span can have been. The limit and its 5% are unchanged. A slow reading blunts only the spans that begin with it. |
| `rollback`, marked as num-5 | Fair, and **the promise is broken, not kept**. Wrong bytes or order still fail it, and so does the bug's absence. It is a little wide: it excuses reuse, gaps and uneven times until 70 s, though the viewers can be reached from 59 s. |
| `nats`, marked as K16 | Honest about a broken promise, but **it has no ceiling**: those behind strict NATs could miss everything, and it would pass. Misses by anyone else still fail it. So it marks the strict viewers' loss, while K16's own test is of the loss to the rest. |

## A relay without the stream

| test | verdict |
| --- | --- |
| `TestItHasItsRelayBackAsSoonAsTheOriginIs` | The same limit of 1 s, over more outages and relays, and a new bound on sockets. Its relay now refuses and later invites, where it hung up; the relay's own test holds it to that. Each fails with its half of the mend taken out. It does not try a dead relay beside a waiting one, which can take 2 s. |

## The feed, strangers on the network and the census

| test | verdict |
| --- | --- |
| Those of feed-3, feed-10, feed-11, sec-7, sec-12, sec-18, K44, K46, K51, ops-7 and ops-8 that lost their marks | As strict: their checks are the same. Those of sec-12, K51, ops-7 and ops-8 were seen to fail with the mend taken out. |
| `TestATrackerSaysHowNearASenderIs`, and the table of probes | Stricter. One who shares only a public address may have two of the candidates probed, not three. |
| `TestANeighbourCannotMakeItsConnectionHoldMuch` | Unchanged, but **one attack had stopped biting**. It has been [sharpened](../bugs/sec-4-honest.md), and holds 18 MB if the limit is taken out. |
| `TestAProxyOfAnotherUserDoesNotOpenTheDashboard` | It skips unless it is root, so `TestTheKernelSaysWhoseAConnectionIs` was added, which does not. |

## The later mends to the numbering

| test | verdict |
| --- | --- |
| `TestStandbyTakesOverFromASilentFeed` | Stricter: it now holds that a standby is refused until its time. One that was never heard of waits 5 s, not 2, which is a change of the rule. Viewers see a longer pause, and no skip. |
| `TestAStandbyThatHasGoneCostsAWaitAndNoGap`, whose viewer became a tracker | **Weaker, and the lost case was not recorded.** A viewer cannot be believed there, so it is back as an expected failure: `TestAStandbyThatHasGoneCostsNoGapWithOnlyViewers`. |
| The fixtures `watched` and `bearOut`, likewise | They ask less of the origin, by the same change of rule, which is listed as num-9. What their tests assert is unchanged. |
| The fixture `studio`; `TestAReceiptOutlivesTheEncoder` | As strict. The first gives the format that a real receipt has. In the second, only the first run's request is failed, since the next run now repeats it. |
| `TestAServerWithNothingToPlayLeavesThePlaylistToAnother` | Changed by the reviewing model. It asked as a player, which has no other server, and gives up at a 503. It now asks as a proxy, and wants the same answers. |

## The viewer's clock

| test | verdict |
| --- | --- |
| The tests of a step of the origin's clock | The same limits, but **the step now comes with a new name**, as a restart's does. So nothing tried a clock that stood still and kept its name, and that had been broken. The origin's tests now do, and [what it cannot see](../bugs/time-2.md) is an expected failure. |
| `TestAViewerNoticesAStepThatIsLessThanItsManifestsTakeToCome`, replaced | Stricter for a restart: the same 600 ms, and no picture may be late, where the first 20 s were excused. A step forward under the same name is no longer tried. Only a time service's slew makes one, and the origin now takes another name for it. |
| `TestAViewerCanPlayAllDayWithNoTracker` | Fair: without manifests there is nothing to play. It now checks each picture's time at five rates of drift, but allows a fast clock 2 s early. **Its manifests were never slower for long**, which made pictures late. Two tests have been added for that. |
| The eager encoder | Stricter: no Hello, where two were allowed. |
| Those of time-2, time-3, time-6 and time-11 that lost their marks | As strict. Eight mends were each taken out, and a test failed. For three more none in their package did, so each now has one: a relay and a lone tracker across a new name, and a silent child as a parent. |

## A relay's places, strain and HLS

| test | verdict |
| --- | --- |
| `TestARelayThatOverstatesItsUploadCostsItsFirstViewersNothing` | Stricter, and rightly rewritten: the old one drew its losers whatever the relay did. It fails without the early judgement, and its first viewers lose nothing on fresh seeds. It lets a newcomer skip two unawares, and does not reach the kernel's count, which now has a test. What it leaves out is an expected failure: [K28](../bugs/K28.md). |
| `TestASegmentThatEveryServerMissedCanBeFetchedThroughAProxy` | Stricter, since it decodes what it gets. It fails on the code before the mend, with the old symptom. But its cache is a model, which hid [relay-12](../bugs/relay-12.md). |
| Three tests of places, where a child now says goodbye | As strict. A bare close is meant to keep the place, and `TestAPlaceIsKeptOnlyBriefly` bounds that. |
| `TestARelayWithoutTheStreamKeepsOnlySoManySocketsAndAnswersEachOnce` | As strict: the same bound, with another victim. |
| Three tests of HLS names | As strict, at the new names. `TestASegmentHasOneCacheableAddress` tries more spellings. |
| The browser tests' nginx | No check changed. It is now read from the guide. |

## The queue, and slow links

| test | verdict |
| --- | --- |
| `TestTheQueueIsLetInWhenEveryoneElseHasLeft` | Stricter. It allows a minute, not ten, cannot pass for want of a queue, and fails with its mend taken out. |
| `TestAQueuedViewerFetchesOnlyAsMuchYoungBaseAsItCanPassOn` | As strict. Its viewer now has the four children that the rule requires, and a case with three was added. |
| Those of base-1, base-2, base-6, base-8, base-13, test-3 and time-9 that lost their marks | As strict, or stricter. But base-2 and base-6 stand in neighbouring cases, which now have expected failures. |
| `TestTheQueueLeftByAFallInTheLinkIsDrained` | As strict. Only what it requires of the queue beforehand fell, and a deeper fall keeps the old figure. It fails if the queue is not drained. |
| `TestANeighbourWhoseUplinkStallsIsStillAChildAfterwards`, `TestTheStrandedMeetEachOtherWhenNobodyElseIsLeft` | As strict. Their fixtures no longer let a tracker name the same viewer by chance. |
| The simulator's repairs after an uplink recovers | Faithful: a repair may still wait 3 s beyond an empty buffer, which is the native stack's longest timeout. |
| The simulator's closing of ended connections | Faithful to a native viewer. It [may flatter a browser](../bugs/base-7.md). |

## Hostile neighbours, outages and the link model

| test | verdict |
| --- | --- |
| Those of sec-9, sec-34, sec-35, sec-39 and sec-40 that lost their marks | As strict, and those of sec-35 try more tricks. The test that let all parents withhold manifests for seven skips is covered by the one that allows none. |
| `TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromASmallOriginsOthers` | Its two first cases are unchanged. Two new ones were **eased** after they were written, from 3 s to spare to 2 s, and from 2 s to 0.5 s, on more seeds. Half a second is too little for a block to cross a mesh. Both are **restored**, on the larger numbers of seeds, and pass. |
| `TestItTakesTwoParentsInARowToShowAChokedUplink` | Two stories added: the test of sec-40 passed though no verdict was withdrawn. |
| `TestAFifthOfTheVotesMoveItLittle` | Stricter, and [too near its limit](../bugs/test-7.md) on other seeds. |
| `TestSimulatedAudienceThatReliesOnRelaysGetsTheBase` | Stricter than the two that it replaces: all their checks on all four seeds, and no violations. |
| The link model's resuming of a connection | No easing. Its states and their changes are those of `transport/conn.go`, and it dials afresh where `Endpoint.Dial` does. |

## The page's pace and its upload

| test | verdict |
| --- | --- |
| `wantOnTime` | Stricter than at 283d2bc, where any three pictures could be late. Now those three must be under 0.3 s late, and run on to. |
| The model in `pace_test.go` | Stricter: it holds pictures to 100 ms, and its two hold-ups are the old leads. It now gives whatever lead is asked for, as the peer does. **It took a parked video never to show a picture**, and so missed [screen-14](../bugs/screen-14.md). It did not look at earliness, and now does ([screen-15](../bugs/screen-15.md)). |
| `TestATabKeepsToALimitThatTheBaseAloneWouldPass` | The same limit and count, from 2 s after the change rather than 10. **It no longer asks for a picture**, which 10 kbit/s cannot acknowledge. It asks instead that the viewer is told, and that the picture returns. So the limit is kept, at the cost that [K49](../bugs/K49.md) records. |
| K50's expected failure | A thinner stream, so it shows less: 200 kbit/s is no longer tested. It failed nine times in nine, at 12 to 13%. |
| screen-1's expected failure | Unchanged. It failed six times in six on quiet cores, within the first two of its 30 freezes. |
| `TestASkipCostsOnlyItsOwnSegment` | Unchanged. It needs about half a core. With ten Chromiums on three it failed ten times in ten, and so did 283d2bc beside it, which showed half as many pictures. That is [screen-11](../bugs/screen-11.md). |

## Witnesses, the disk and hidden options (5007999, 4c9080a, 2788685)

| test | verdict |
| --- | --- |
| `TestAReplayHidesNoStandbysTurn`, "never had its first answer" | No longer expected to fail, but **it now tells the publisher by hand that the standby was invited**. `TestAStandbyShowsWhetherItCanHaveHadATurn` holds the ingest to saying so. Each fails with its half of the mend taken out. |
| `TestPublisherAgainstAModel` | As strict: the same seeds and checks, and its old form passes. Only the new `TestFailoversAgainstAModel` fails with that mend taken out. |
| `TestStandbyDoesNotCauseAReuse` | As strict. Its old form passes, but its hard link would now be noticed, so it puts the bytes back to remain an image. |
| The audit's expected answers | It allows a `428` exactly where it allowed a `410`. No other easing. |
| The audit's plan `standbys` | **It passed before 5007999 and failed after**, with a gap. Its encoder now sends `Layermesh-Standby`, and it passes with the same checks and times. So it no longer covers a standby that does not, which is [an open case](../bugs/num-9.md). It is reviewed below. |
| `TestHeadersOfSeveralLinesAreHiddenOrRefused` | **Its old case is now refused, not hidden**, at the cost that [sec-18](../bugs/sec-18.md) records. It missed a `Referer` with an unusual `-f`, and has three more cases, which failed until that was mended. |

## The encoder's inputs, captions, a cache's last resort and seeding's reserve (b4f64cb, 6ac89cc, 19ed839, 3429bfc, e48007e, f4989bc)

These commits only added tests, and changed none. Each bug's first case was run again on the real programs, but for feed-19 and screen-21.

| test | verdict |
| --- | --- |
| `TestWhatComesInARushIsPlayedInRealTime` | Sound, but **its playlist never moves**, so it missed [feed-20](../bugs/feed-20.md). |
| `TestAFeedWhoseSoundDoesNotComeStillHasAPicture` | **It begins at a key frame, and asks for no sound**, so it missed [feed-21](../bugs/feed-21.md). |
| `TestAFileIsPlayedWholeHoweverLongItsStills` | **It counts frames, and does not look at which slide they show.** Changed by the reviewing model only to keep its 16 MB of sound, now that the limit is higher. |
| The tests that read the guide's nginx | Unchanged. `make test-relay` passed with the new one, at 19ed839. |

## The new order of a save, and the audit's standby (b5dcfe5, 0f51e4c, 4c9080a)

| test | verdict |
| --- | --- |
| The audit's expected answers | **Eased by 4c9080a**, whatever the row above says: it allowed a `428` to a request without `Layermesh-Standby`, on which `encode` exits. That is refused again, and so now is a `200` to one with it. |
| The audit's plan `standbys` | **Narrower.** Its checks and times are the same, but its encoder was changed so that it would pass. A standby that does not send the header is now only in the publisher's tests, and its gap is listed as open. |
| `TestFaultsAtEveryPointOfAWrite`, and the two models | Unchanged, and they cover the new order in a crash: the first fails with any of the four syncs, or the naming of a draft, taken out. **But after one fault their disk fails everything**, so the package's tests passed with the errors of the first three syncs ignored. They also passed with a draft left behind, or named by a copy or by `doctor`. `TestOneFaultInASaveAndAPowerCutInTheNext` and two tests of the store fail with those. |
| `TestHeadersOfSeveralLinesAreHiddenOrRefused`, and the tests of pace | As strict. Cases were only added. |

## A save that is undone, a relay's queue, the page's download and a renewal (d546e19, 048f05c, eb7b6e1, a42a8fe, 10f40fd, 53dc2f0)

These were judged by reading. Each bug's first case was run again on the real programs, and passed.

| test | verdict |
| --- | --- |
| The browser tests' probe | As strict. An error is passed over only if a test sets `window.expected`. One new test does, for the failed preload alone. |
| `TestARenewedCertificateIsServedOnceItIsWhole` | Stricter: the old steps are the same, and two follow them. |
| The audit's expected answers | Stricter: a `428` is allowed only to a standby, and a `200` never. The flag is that of the request as it was sent. |
| `Mem.FailAfter`, beside the new `FailOnce` | As strict: it still fails everything until it is healed, even after a `FailOnce`. |
| `slowRun` | As strict: without `hung`, every request and answer is as before. With it, the request ends when the save does, at 5.5 s and not 5, so no repeat meets a save in progress. |
| `TestItFindsAServerThatIsAddedBehindTheOnlyName` | New. **It looks at neither the queue's order nor where Hellos go meanwhile**, so it missed [relay-32](../bugs/relay-32.md) and [relay-33](../bugs/relay-33.md). |
| `TestHeadersOfSeveralLinesAreHiddenOrRefused` | The reviewing model added three cases, and changed none. |

## Lotteries, and the simulated socket (a97a202, dca7a0f)

| test | verdict |
| --- | --- |
| `TestFalseNeedsWinLittleMoreThanAFairShare` | Stricter on the mean, but **a quarter of its runs may pass the limit, by any amount**. Its old run is back, pinned, and passes. |
| `TestFalseNeedsWinNoMoreThanThatWithLuck` | **Deleted, with its known issue, though nothing was mended.** Both are back. It is pinned, so luck cannot make it pass. |
| `TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromASmallOriginsOthers` | **Eased**: some runs may be a second short, where none could. Its old runs are back, pinned, and pass. The unlucky ones have an expected failure. |
| `TestFalseNeedsCannotKeepTheBaseFromChildrenWhoSayWhatTheyLack` | As strict: the same runs and limits, through a changed helper. |
| `TestAFifthOfTheVotesMoveItLittle` | **Eased** for two lies: two meshes may pass 0.16. Its old five are back, pinned, and pass. |
| `TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerOrHoldItAtTheBase` | **Eased**: a quarter of its runs may play 25 segments, not 50. Its old run is back, pinned, and passes. The unlucky ones have an expected failure. |
| `TestLiarsWhoComeFirstGainNothingByAnyTrick` | Unchanged, and **still fails on seed 15**. That run is now an expected failure of its own. |
| The simulator fails an offer as its socket dies | Right. The transport does so too, unless it has another tracker to try, and a simulated viewer has one tracker. Real viewers of a dead origin dialled four times a second, as they could not if the news were slow. |
| K15's expected failure, with a second scenario | Hides nothing now. The first still fails, on one seed of two where it was both, and the second on both, in the same way. |
| The small mesh of `peer`'s tests | Its origin can now lose time. With none lost it is as before. |

## Playlists, late sound, slides, a slow player and the stop before a skip (c64f58b, d99730f, ed40d65)

Each bug's first case was run again on the real programs. SRT, RTMP and UDP senders that drop and return, a file and a loop gave the same as a7c2229, but for the instant of one kill.

| test | verdict |
| --- | --- |
| The model in `pace_test.go` | As strict. It sees the end of every seek, and makes way as the screen does. No limit changed. Without the mend its new test fails, and the others pass. |
| `TestAFileWhoseSoundBeginsLateIsPlayed` | Stricter: no longer expected to fail, and it counts the frames and places the sound. |
| `TestAFileIsPlayedWholeHoweverLongItsStills` | As strict. It keeps its old 16 MB, so only the slides' test runs at the real limit, and none reaches it. |
| `TestWhatComesInARushIsPlayedInRealTime` | A case was added. **Its playlist has only transport streams**, so it missed [feed-23](../bugs/feed-23.md). |
| The tests of the pipe and the dashboard | Only added to. |

## Stalls, short outages, the ticket site, a proxy and takeovers (9925674, 8e39c6a, e18471f, 87ca338, 32826ac, a5f49a3)

| test | verdict |
| --- | --- |
| `TestStallsThatOutlastARequestDoNotLeaveViewersDark`, `TestSimulatedOriginThatCrashesTwiceHoldsNoSegmentBack` | Stricter: no longer expected to fail, with the same limits and seeds. |
| `TestARestartWaitsOnlyUntilItKnows` | As strict. The case that waits moved from 2 s to just over 4, as the rule did. Both sides of that are pinned, and 2 s with a standby. |
| `TestALoneTrackerGivesTheTimeAfterAReboot` | As strict: only its two new cases have slack. It fails if the site is ignored. |
| `TestATrackerBehindAProxyDoesNotTakeAResetForTheEndOfTheOrigin` | Replaced by a stricter one, on real sockets. It fails if the port is ignored. |
| `TestATrackerVouchesForAPauseOnceTheOriginHasHungUp` | Narrower: it now has no proxy. Its old case is an expected failure of time-15, and is in the known issues. |
| `TestStandbysHeldUpRequestDoesNotMoveTheTimetable` | As strict. It still fails if a standby's held-up age is believed. |
| `TestAStandbyShowsWhetherItCanHaveHadATurn` | As strict. It still fails if no turn is ever contested. |
| The new tests of takeovers | **Every line in them is fast, and every feed on time**, so they missed [num-43](../bugs/num-43.md) and the rest of [num-41](../bugs/num-41.md). |
## The download, a name's servers, the figures at relays and the doctor (6221a5b to 908ac9e)

On the real programs, the first cases of base-30, relay-35, watch-6, ops-12 and relay-33 held, as did ops-51's broken key and root's key. Viewers that were stopped for 1 to 25 s played nothing out of turn.
Their neighbours gave [relay-50](../bugs/relay-50.md), [relay-51](../bugs/relay-51.md), [screen-50](../bugs/screen-50.md) and [ops-52](../bugs/ops-52.md). The alerts of ops-50 were only read.

| test | verdict |
| --- | --- |
| `TestViewersAtEveryServerBehindANameAreCounted` | Stricter: it is no longer expected to fail, and a kept connection now leads to one server. It ends at the first right count, and so missed relay-51. |
| The viewer of `peer`'s tests, and `TestATabAtARelayCountsWhatItSends` | The first is as before unless given a count of sleep. The second allows a figure of twice the truth, and now wants that shown as "up to". |
| `TestAServerWithNothingToPlayLeavesThePlaylistToAnother` | Rightly asks as a proxy, and `TestAPlayerKeepsItsPlaylistThroughAJumpInTheNumbers` holds the player's side. **It had since become weaker**: skips are now listed in their turn, which never came, and a server that is merely behind gives a 503 too. So it passed with its rule taken out. It now lets the time pass, asks a second time as a cache does, and fails without the rule. |

## The mends to relay-50, relay-51, screen-50, ops-52, num-43 and num-41 (a8104bc to a7f4807)

On the real programs, num-43's first case held, with a picture after 15 s. The browser's tests of a frozen or damaged download passed. The rest was read, or tried in tests.
That gave [num-44](../bugs/num-44.md), and more of [relay-50](../bugs/relay-50.md). Nothing was found in the mend to num-41, which was only read.

| test | verdict |
| --- | --- |
| `TestAServerWithNothingToPlayLeavesThePlaylistToAnother` | Stricter. It fails if a spent playlist is not called stale, or if a stale one is served. Only its new, second question shows either. |
| `TestATabAtARelayCountsWhatItSends` | Stricter: its limits are as they were, and it also wants "up to". The tab said 0.096 Mbps, and had sent 0.047. |
| `TestABacklogIsStillOwedIfOnlyItsStartIsPassedOver` | **It passes over two segments, and the rule begins at three**, so it missed num-44. |

## A small origin's crowd, thin uplinks and narrow downloads (105accf, 85bc72e)

These were run on real processes, with and without the two commits. Sixty arrivals at an origin of 1.2 Mbps missed nothing with either. Twenty-four uplinks of 130 kbit/s skipped 351 segments, where they had skipped 649 (one run each, on full cores).
The ten heavy floods from 100 addresses were withstood, with six viewers. Narrow downloads failed alike with both: [base-60](../bugs/base-60.md).

| test | verdict |
| --- | --- |
| `TestABlockLeavesInSlicesAndAPiggybackCostsTheFirstNoExtraPacket` | Stricter. It asks for the exact number of packets, at one more rate. |
| `FuzzAssembly` and `cutUp` | As strict, against the new least slice of 800 bytes. The longest cut is 356 bytes shorter, which reaches no other case. They now share the code's constant, and a new test bounds it from above; nothing does from below. |
| `TestSimulatedNarrowDownloadsGetAThinBaseInShortSegments` | Stricter: no longer expected to fail. **But it passes only because the simulator's download drops nothing.** |
| Charging manifests exactly only on a narrow download | The condition has no reason but to keep a seed of `uplink-stall` from meeting base-7, as the journal says. It did no harm: with ten segments a second, stated limits on both sides of it missed nothing. It should go when those seeds are next dealt. |
| `TestNoStrangerStopsTheMatch` | Unchanged. Its rare 503 was the origin's fault, and is mended: [sec-60](../bugs/sec-60.md). |
| `TestOnlyWhatHasBeenBroadcastIsPassedOver`, after feed-28 | Stricter: two more cases, and no other change. |

## The origin's line, and less beside a late base (3e9f4bb, 014afc3)

On the real programs, 16 viewers lost nothing to freezes of the origin of 1.3 s, cuts of 0.7 s, or a loss of 15% on its line. A dip of that line, and three slow viewers, gave [base-50](../bugs/base-50.md).

| test | verdict |
| --- | --- |
| `TestSteadyLiarsWhoComeFirstTakeNoSegmentWithLuck`, from seed 15 to 30 | The same limit and symptom, but **seed 15's run was dropped**. It is back as `TestSteadyLiarsWhoComeFirstTakeNoSegmentInAPinnedRun`, and passes. |
| The new tests of the origin's line | **Every audience in them shares, and 40 s is allowed for recovery**, so they missed base-50. A child that falsely finds the line clear now has an expected failure. |

## The mends to relay-50 to relay-52, ops-52 and num-44 (4cce86e to 7f719dc)

On the real programs, the first cases of relay-50 (with IPv6 too), relay-51 (from 300 ms away too), ops-52, num-41, num-43 and num-44 held. Their neighbours gave [relay-53](../bugs/relay-53.md), [relay-54](../bugs/relay-54.md) and more of [relay-52](../bugs/relay-52.md).

| test | verdict |
| --- | --- |
| `TestAQueuedViewerThatDialsAgainKeepsItsTurn` | As strict. The case that loses its turn moved from 6 s to 66, as the rule did, and 12 s and 60 s keep it. The new Hello only keeps the seated child from timing out. |
| The doctor's tests with `anyGroup` | As strict: it is the old rule, and a real group could only fail more. The new test has the real one. |
| `slowRun` | As strict for every older case. With `unwanted` it does not check that a receipt vouches for the next number. Its refusals are made up, but the real origin's text is recognised too. |

## The mends to num-41, time-2 and watch-3 (7e0f54b to af211b3)

| test | verdict |
| --- | --- |
| `TestAPlayerThatPausesWithinAChunkGetsNoMoreOfIt` | As strict. Only its name changed, and it is still expected to fail. |
| `TestAPlayerThatPausesAfterTheReportGetsNoChunkLate` | Wrong: it asked that part of a played segment be left unwritten. Replaced by its opposite: [watch-7](../bugs/watch-7.md). |
| `TestAnEncoderRepeatsNoMomentOfOneThatWasLateAcrossARestart` | Stricter: no longer expected to fail. Real origins left no gap and used no number twice over 24 kills, nor going to and from 3f2d27f. |
| `TestNoPictureIsEarlyAfterAFreezeThatTheOriginCannotSee`, and the fixtures of the town and the seeder | As strict: only a comment and hooks were added. On real processes three liars of four children drew one new name a minute, which cost the fourth no segment. Pauses of honest nodes drew none. |

## screen-11 and relay-36

| test | verdict |
| --- | --- |
| `TestABusyComputerIsNotStoppedByLongOrFrequentLostMoments` | **Made easier after it failed**, before it was first committed: a dozing page now earns the margin before the video falters. It still fails without the mend, or without the 15%. The first scenario is back, marked as [screen-11](../bugs/screen-11.md). Only that one needs the quicker looks at a video that is nearly late. |
| The pace's model: `dozes`, `every`, `from`, `mostLead` and `Dry` | As strict: the defaults leave older scenarios as they were. A dozing page is still handed its segments, which a real one is not. Dozing was never tried with skips, where it shows [screen-51](../bugs/screen-51.md). |
| `TestTheFirstSegmentComesSoonerAndFindsTheVideoOpen` | Sound. In Chromium the first segment came 0.39 s ahead before the mend, and 0.79 s after. |
| `TestChromiumsOwnPlayerIsLeftNoHoleByAReloadThatWasHeldUp` | A fair replacement: the old test forbade a leap, which is harmless across a discontinuity. Its skips are now in a test that passes. Neither runs Chromium, which did play on behind nginx when the origin was killed for 10 s. |

## The mends to base-50, sec-60 and feed-30, and base-43's test

On the real programs, the first cases of base-50 and sec-60 held. Their entries have what the neighbouring cases gave.

| test | verdict |
| --- | --- |
| `TestALiveFeedWhoseSoundBeginsLateIsHeard` | As strict as to sound: it fails if the feed plays to its end unheard, or is called a seventh time, which were both allowed. It no longer bounds the time, so only the suite's limit would catch a hang. |
| `TestABurstOfIdleConnectionsIsNotTakenForACrowdOfDownloads` | New, and fails without the mend. It does not cover a burst that goes on to download, which is now let in further: [sec-60](../bugs/sec-60.md). |
| `onLine`; `TestTheStatusIsOnAirOnceASegmentIsAcknowledged` | As strict. The first only gained an argument, with the same audience for its older cases, and the second an empty hook. |
| `TestSimulatedTwoFastViewersCarryTheBaseFromASmallOrigin` | **Looser**: one viewer may now be under 99%, if all together have 99.5%. The strict demand is kept, on the same seeds and four more, as base-43's expected failure, and fails on seeds 2, 5 and 8. |

## An outage's backlog (4e17593)

| test | verdict |
| --- | --- |
| `TestAfterAnOutageTheBaseIsAskedForAsSoonAsItIsOffered`, from blocks 1 to 4 to those of the base | As strict about the base, with the same 20 ms, and it still fails without the quick rounds. The fourth block was of another layer, which is now not asked for in a backlog. |
| The new tests of the backlog | **None has a liar**, so they missed [sec-61](../bugs/sec-61.md). |

## The mend to base-60 (c946344), and feed-28, feed-31 and relay-52 to relay-54

On real links, downloads of 1.4 and 1.75 times the base gained from c946344, with round trips of up to 300 ms. Wide links that are far and lossy lost much: [base-61](../bugs/base-61.md), so it was taken out, with its tests. The mends to feed-31 and the relays were only read, and no fault was seen.

| test | verdict |
| --- | --- |
| `TestANarrowDownloadIsAskedForNoMoreWhileNothingComes` | Stricter: no longer expected to fail, and otherwise unchanged. |
| The test that a link that drops packets is found to be narrow | **Its wide link has always carried more first**, which a newcomer's has not. So it missed base-61. |
| `TestAStillWithAFilmsEndingIsPassedOverOnlyIfItHasALength` | As strict: the same two cases, lengths, time limits and check, moved into a helper. |
| `TestPicturesAreNotPlayedAsSound` | It fails without the mend. It does not check that any frame came. |

## sec-61 and test-7 (f6d255f, 24fd0a5), and taking out the mend to base-60 (25baa9f)

On the real programs, eight viewers skipped nothing when the origin was frozen, killed, cut off or left without its feed for 3 to 5 s. Among liars a freeze costs much: [sec-62](../bugs/sec-62.md).

| test | verdict |
| --- | --- |
| The nine tests whose bodies moved into helpers | As strict: the same bodies, and parallel where they were. |
| `TestSimulatedShortOutageAtAShortDelayCostsNoBase`, from three seeds to eight | The same demand, and still expected to fail. Any one seed's failure satisfies that, so **nothing holds the seeds that now pass**. |
| `TestSteadyLiarsWhoComeFirstTakeNoSegmentWithLuck`, from seed 30 to 7 | As strict. Seed 30 must now pass, beside 15. |
| `TestLiarsCannotKeepAnOutagesBacklogFromTheAudience` | New, and fails without the mend. **Its origin is never silent**, so it missed sec-62. |
| `TestOneLongQueueIsNotTakenForManyInPinnedRuns`, `TestLiarsWhoComeFirstCannotTakeTheOriginsPlacesInPinnedRuns` | New, and both fail with the commit's mends taken out. |
| The tests of `downlink` and `fetch` after 25baa9f | Exactly as before c946344, with base-61's test besides, which must now pass. |

## Blocks that perish (fd3d388b), a narrow download (f686acc8) and a parent that sent one block (dfdc79cc)

| test | verdict |
| --- | --- |
| `TestLossCostsTimeAndBytesButNeverOrder`, from bulk to control | As strict about control, but **nothing then held bulk**. `TestLostBlocksAreRepairedInOrderUntilTheyAreTooOld` has the old workload again, and allows 5% to perish (at most 1.5% do). |
| The tests of `sctp` | **All passed with a sender that never repairs a block**, or that keeps a quarter of the lifetime. `TestLossAndAShortCutAreRepairedWithinALifetime` fails with either. |
| `TestAConnectionInUseCanAffordToRepairACut`, from 64 slices to 48 control messages | **It passes even if sending earns nothing.** It was already weak: in d3d9c289 it passes with savings of 128 KiB. `TestAConnectionSavesUpAsMuchAsItHasSent` fails if nothing is earned. |
| The browser's echo, with bulk sent singly and again | **Weaker**: a retry hid a missing repair, and one message has no order. In `TestABrowserAndTheNativeStackEachRepairBlocksInOrder` every burst meets the loss. It passes in Chromium and Firefox, and both take a skip after the native end has restarted. |
| `TestAQueuedViewerLooksFurtherIfOnlyOneOfItsParentsHasAnyVideo`, whose serving parent now advertises | As strict. It still fails without its rule, and the old workload is now a test of its own, with the opposite answer. |
| `TestAStallOfTheOnlySourceCutsTheLayersButNotTheWindow`, deleted | It tested only the rule that went with it. |

A first draft of the browser's test cut the path for 0.3 s, and then lost one packet in seven. The native sender repaired three slices in time. Chromium did not in 40 s of tries, on a busy machine.

On a simulated link with a buffer of 1 s, half used, slices of one or two packets all arrived at 4 kbit/s. Of slices of four packets, all arrived at 96 kbit/s, and 1% at 24.
A link that is handed 1.3 times its rate may deliver only 12%, since slices are given up when partly sent. So the pacer must cut both its rate and its slices, as it does on a thin uplink.

## The tests that were changed for release 0.6

Every removed line of a test since a45fed75 was read, with the changes to the simulator. The two tests that were tightened were run. Any that is not listed only follows a new signature or behaviour, or asks for more.

| test | verdict |
| --- | --- |
| The simulated tracker's cap on channels | The share and the allowance are the real ones. **It is kinder**: what is beyond them waits at the gate, uncharged, where the real tracker drops it and backs off. See below. |
| The simulated CDN's answers, 48 kB at a time | Fair, since TCP cannot queue a whole segment. A little kind: on a fast link it never fills the buffer, as CUBIC would. With 110 kB, `rtc-cdn-dies` still leaves nobody short on seeds 1 and 2. The shaper's figures were not repeated. |
| The saved baseline | Saved once. Compared with that of a45fed75, its only loss beyond chance is the named one, in `origin-line/takers`. No saved scenario's settings changed. |
| The explorer's seventeen draws, and marks whose bugs have gone | Stricter. The first seed of each draw is the old one, and a violation still fails. |
| The season's bytes from the origin | **Looser**: it had lost its upper limit. That is now 4/3 of what viewers kept and one copy for the relay, which a double count would exceed. Two runs had 1.05 and 1.08. It was within 5% both ways. |
| `TestTheLoaderStandsAside...` | **Looser**: it waited for a moment out of the mesh in all three cases. It now does so only for `no_ranges`, which is retried. |
| `wantEachShown` | **Looser.** Any number of segments is excused by stalls, even if the page's own script caused them, and one more if it was overtaken. A limit would measure the machine. A new test in virtual time allows no loss. |
| `wantEarlyPipes` | **A little looser.** A page that never opens a pipe is held back, so it counts as slow and is retried. A fault that is constant still fails, and one that comes and goes may not. |
| `awaitLayers` | **Looser** about dips, which it now waits out. As strict about the cap, which is what it tests. |
| `TestAViewerWhoJoinsDuringABreak...` | As strict. It takes segment numbers from the feed, and checks the end's too. |
| The loader's marks, refusals and parts | As strict: the old ones raced with the players. `carried` is stricter, since it no longer seeks. |
| The loader's page for video.js | **Looser workload**: `fastQualityChange_` is off in every test, not only with DRM, so none has the loader meet video.js's own flush there. |
| `TestTheLoaderGivesWay...`, from 25 requests to 30 | It follows the product, which now says `short_buffer` 6 s later. |
| `TestEachReportCountsOnceThoughEveryMemberCrashes` | **Looser**, with the product: aliases stay on disk for 21 minutes, not 14 s. The sums are as strict. |
| An expired ticket's receipt, an export's black picture, sharing that resumes 5 s late | Each excuses only the new behaviour. Nothing there checks that the picture is black. |
| The door's inherited turns, the CDN that ignores ranges, the track that goes on air unasked | The old tests demanded the bugs. |
| `TestAnHonestConnectionOutlastsABusyReader` | As strict about frames. It no longer asks that they come within 1.5 s, which measured the machine. |

**The violation of `explore --seed 61000284` is hidden, not mended.** In 08d6f6c5 the simulated tracker drops what is beyond the share, and sends it again after 0.3 to 3 s, as `sctp` does.
Viewer 36 then leaves segment 19 unreported, exactly as before. So it did with three of five other timers, and with no resending. With a timer of 0.4 s, eleven other seeds of that scenario had no violation.
That model lacks the real one's turns for each source, and was not tried against real sockets. It was not kept, since the baseline would have had to be saved again.

The season's summary failed two runs of three, with three or four threads to a core. In one, a check that has not changed counted 39 s for the television, where hls.js had buffered 37.
That was not traced, and the new limit held. The other's message was not kept.

## The tests that changed with the work on speed

Two independent tests read these, and ran none. The rest were judged as strict as before, or stricter.

| test | verdict |
| --- | --- |
| The loader's page, after a seek | **Looser.** A wait of any length within 1 s of the seek's target is no stall. The twins' dry time still counts it. |
| `TestAPlayerThatPausesWithinAFragmentGetsNoFurtherChunk`, `TestRandomRestoresNeverPassAPartOfAMatchOffAsWhole` | Looser, narrowly and fairly: for a segment that was overdue, and for reports that are still due. |
| The two tests of a change to a backup packager | **Looser** by one file for a viewer, who must now join another swarm. The signing has its old limit. Nobody else has read this. |
| The tide's load | Rewritten with its mechanism. The case of one long outage has gone, and nothing replaces it. |

## The tests that changed with the new admission

Four independent tests read these, and ran none. The rest were judged as strict as before, or stricter.

| test | verdict |
| --- | --- |
| `TestHoweverLateAMeshIs...` | **Looser**, with the design: a watcher gives way after two skips, and nothing is asserted before. |
| `TestANewcomerToATightMesh...` | **Looser**: a slow mesh may now give an early picture, which must still be unbroken. |
| Five tests of the gate, and a row of the backlog's | Gone with their rules. Nothing now holds that a falling cover gives no picture, or that parents' word cannot make a newcomer drop bases. |
| 30 liars who flit, at 4 Mbps | **Looser**: it failed on its one seed, and is now held to a rate. Its author counted 4 seeds of 700, before and after, which nobody has repeated. |
| The seeder's long riot | A little looser: it no longer sees whether a child that outlasts the riot keeps a mark. |
| A late first base; HLS playlists by position; two tests of nearness | Found looser, and restored. |
| `TestAChildThatAMemberStarvesTriesAnother` | Deleted with its rule, which let a bug in. The rule has come back. |
| `TestTheCadenceFollowsTheFeedsRate`, which is new | **Loosened** with its second mend, from one false hole to three. |
