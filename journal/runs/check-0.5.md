# The independent check of release 0.5

A model that wrote none of the product made this check. It listed the promises from the documents before it read the tests.

## What was new

| promise | plan, and its faults | also on real processes |
| --- | --- | --- |
| The loader gives a player only its own CDN's bytes, asks the CDN for every file, and never stalls. It carries again by itself, and obeys the rollout within 5 s. | `loader`: the origin is killed and frozen, the encoder and a tab are killed, and the rollout goes to 0 across a crash. | `TestTheLoader…`: DRM, adverts, tokens and consent |
| The same holds if the mesh, the origin or the CDN is false. | `loader-lies`: two forgers, a CDN that ignores ranges, no UDP, and an origin that signs files with one other byte. | |
| Nothing that a CDN does changes a picture, or costs a viewer in the mesh its base. A viewer asks it at most 2.5 times a segment. | `cdn`: it ignores ranges, corrupts, is a segment or a byte out, cuts files short, freezes and dies. The origin crashes. | `make test-cdn`: nginx, browsers and the cap |
| A commentary is played only if it is signed, and never holds up the picture. Subtitles keep to their segments. Both are on disk. | `commentary`: the CDN corrupts, mistakes, holds back and refuses it. The origin crashes. | `make test-season` |
| A site draws at most 2.5 copies, and loses no base with its lead. | `office`: the lead is killed, frozen, cut off, and killed with the origin. | `make test-office`: a NAT, and browsers |
| A fault in one channel does not touch another, and both keep to one upload. | `channels`: the other's feed stops, its disk fills, its audience is killed, and its folder is lost. | |
| The door keeps its rate, and a turn is true. Those who are watching lose nothing. | `rush`: 600 a second come to 6 Mbps, and the origin crashes. | `make rush`: 60 Mbps, and browsers |

The loader's plans have two each of hls.js, Shaka and video.js, three segments behind live, and a control with no loader.
No plan has the kit, the ladder, `low_delay`, providers, a group's channels or the bytes saved. [The promises](../../docs/promises.md) name their authors' checks.

## Runs

All were on eight cores of a shared machine, whose load was 60 to 230.

| commit | what was run | result |
| --- | --- | --- |
| 56449f41 | The 51 earlier plans | 50 passed. **`bad-lines` failed**: an acknowledgement took 3,395 ms, where the limit is 3,000. |
| 7c8998b8 | `bad-lines`, eight times, for its rate | **One failed**, at 3,011 ms. The others' longest waits were 952 to 2,259 ms. |
| 9a2323d6 | `cdn`, `office`, `channels`, `loader-lies` | Passed. In `channels`, a write raced the removal of the folder, which therefore stayed. The plan now insists, and passed again. |
| the same | `commentary` | **Failed by the check's fault**, which looked for a segment at the very end of its file. It now looks for the commentary too, and passed. |
| later | `loader` | Passed |
| later | `rush`, twice | **Failed** both times. |
| 0af2062f | `make test-office` | The office drew 1.2 copies as its lead was killed. **The second test failed** in its set-up, which has been changed since. |
| the same | `make test-future` | The upgrade passed. **The page's test failed**, on two requests for one base. Another model found that those can be separate ranges, and c636cd83 now fails on any byte fetched twice. This check read that change, and found it as strict. |
| ba6535bd | `make test-cdn` | Three passed. **The cap's test failed**, at 6.09 Mbps under a cap of 5.5. That is open as `small-cap`. |
| 48c69349 | `loader`, `rush` | `loader` passed. **`rush` failed**, though the door had been changed for it. |

**`bad-lines`** is the product's, and is open as `slow-leader`. In the first failure, a leader that lost a tenth of its packets kept the lead for 8 s, and took 1.5 s to answer.
In the second, the next leader came 2.7 s after the last one's connection was thinned. No viewer missed a segment that it was owed, and the audit's timer was never late.

**`rush`** showed that a restart voided every turn, and that a viewer learned so only when its turn came. One was told 57 s, and had a picture at 112 s, while a later one walked in.
Admissions fell from 307 a second to about 225 for the next 50 s.
After 17c6e726 they stayed at 278 to 348, where the plan wants 288 in every 5 s. But five of five newcomers whose turns came after the restart were put back, by 4 to 30 s. That is open as `turns-restart`.

## Each new check can fail

`go test ./internal/lab/audit` has eleven doctored records, of the loader, the languages and the door. Builds were also broken on purpose, and each plan caught its own.

| the build | caught by |
| --- | --- |
| changes a bit of each file, ignores the rollout, or holds a file for 7 s | `loader` |
| checks no block's hash | `cdn` |
| checks only a commentary's length | `commentary` |
| reads no list of sites | `office` |
| exits when one channel's disk is full | `channels` |

A loader that waited 6 s longer for the mesh stalled no player. In the broken build's `cdn`, before any fault, viewers made 132 to 135 requests for 45 segments, where 112 are allowed.
The breaks do not explain that, so it is in `cdn-requests`. The plan counts the first 45 s, and the promise is for the first 100.

## The check repeated, after the last fixes

Another model that wrote none of the product ran each of these once, side by side, on 32 shared cores at a load of 15 to 40. The audit's timer never stalled.

| commit | what was run | result |
| --- | --- | --- |
| 968f9ca1 | All 58 plans | 57 passed, with `rush`, and `bad-lines` (longest wait 991 ms). `rollback` showed `num-5`, as it must. **`cdn` failed.** |
| the same | `make test-future`, `test-firefox`, `test-office`, `test-cdn` and `test-chart` | All passed. The capped CDN sent 5.27 Mbps. |
| 9af39835, whose page has no ciphers of the lock | `page`, `rough-page`, `players`, `loader`, `loader-lies` | Passed |

One pass of `rush` does not close `slow-greeter`, which failed one run in four.

**`cdn`** is the product's, and not the load's, as `cdn-requests` had supposed. Its three viewers with no UDP made 132 to 136 requests for 45 segments, where 112 are allowed. Nobody missed a segment.
The CDN first had a whole video at 10.5 s, probably about 3 s after it was asked: the record does not have when a request began. The viewer that was traced then asked for that base again.
It asked for the base and the other layers apart from 11 s to 41 s, which is the `distrust` that follows a failure. That makes 3.2 requests a segment, and 2.2 afterwards.
Over the promised 100 s it would come to about 2.55, so the plan's shorter count is not the only cause.

**Promise 23** (a member is well only when it has caught up) had four complaints in two of eight copies of `bad-lines` that shared two cores, on earlier code. They point to the audit, and are open as `late-stamp`.
It times a request, waits for its recorder's lock, stamps the answer, and then subtracts to find when it asked. So any wait for the lock dates the question too late.
Each number was one behind, and the question seemed to follow the acknowledgement by 105 to 395 ms. Three answers were stamped as the recorder woke from 0.6 to 0.7 s of silence.
The fourth took 288 ms, as did another member's that was stamped 393 ms earlier. The records cannot give the true times, so they show no wrong answer, and cannot rule one out.
