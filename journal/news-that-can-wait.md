# News that can wait

**Decided.** These apply to sliced streams. All figures are simulated, and messages are for one viewer and one second.

- A piece has an advert of its own only if the viewer may be the first to tell, and time or upload is short (`core/peer/news.go`). Other news rides, or goes with the next heartbeat.
- Amid plenty a viewer keeps ten parents, not sixteen.
- The origin takes the lull between two files for no slack, and so keeps a third of the children.

In the race of 40 a viewer sends 133 messages, where it sent 214. **The target of 105 is missed:** 91 are slices of video. The rest fell from 124 to 42.

## The count

`layermesh sim` prints messages by purpose. The uses are from `cmd/advx` in 15daaaba, over the scored time of one seed, before any change.

| | all | packets | slices | requests | refusals | lone adverts | the child held it | had asked | had heard | first news | led to a request | riding adverts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40, ample | 219 | 691 | 89 | 26 | 0 | 99 | 33 | 39 | 12 | 16 | 17 | 31 |
| 400, ample | 219 | 628 | 74 | 28 | 0 | 110 | 42 | 36 | 13 | 19 | 19 | 25 |
| 40, mixed | 159 | 571 | 82 | 34 | 10 | 28 | 7 | 11 | 5 | 7 | 8 | 47 |
| 400, mixed | 169 | 508 | 62 | 27 | 2 | 74 | 20 | 29 | 10 | 15 | 16 | 26 |
| `rtc-loader-close`, 400 | 121 | 423 | 56 | 38 | 17 | 8 | 2 | 1 | 2 | 3 | 4 | 41 |
| `rtc-loader`, 400 | 104 | 395 | 53 | 26 | 12 | 12 | 2 | 2 | 5 | 3 | 2 | 23 |
| `rtc-extra-time`, 500 | 153 | 532 | 73 | 48 | 18 | 10 | 3 | 3 | 2 | 1 | 2 | 65 |

Manifests and gossip are 1 to 4 more. So adverts matter only where uplinks are idle, and there five in six lead to nothing.

*Mixed* is the cup final's uploads, and *ample* is four times those, as in `make compare`. This is the race. With 250 or 400 viewers it ran for 56 s.

```toml
viewers = 40
ramp_s = 10
score_from_s = 26
duration_s = 86
stream = { segment_ms = 2000, delay_ms = 3000, layers_kbps = [375, 375, 375, 375, 375, 375, 375, 375], sliced = true, size_jitter = 0.25 }
origin = { upload_mbps = 6 }
trackers = { count = 2, upload_mbps = 100 }
cdn = { fill = "all", rtt_ms = 30 }
network = { rtt_ms = [20, 120], wire = "webrtc", rates_known = false, loss_percent = 0.1 }
class = [
  { name = "mobile", share = 0.3, upload_mbps = [1.2, 4], download_mbps = [20, 100] },
  { name = "dsl", share = 0.35, upload_mbps = [4, 10], download_mbps = [20, 100] },
  { name = "cable", share = 0.25, upload_mbps = [10, 24], download_mbps = [20, 100] },
  { name = "fibre", share = 0.1, upload_mbps = [24, 25], download_mbps = [20, 100] },
]
```

**The least.** 3 Mbps is 325 full packets, and 162 acknowledgements. In slices of four packets, which is [all that Chromium sends at once](packet-overhead.md#slices-and-chromium), that is 82 messages.
With a request for each of 28 blocks, and every advert riding, pull needs 110. If every block stood, ten parents' heartbeats and keepalives would still make about 95.
So 105 needs longer slices, or next to no requests.

## Before and after

Three fresh seeds, with only these changes and the two mends below. The CDN's share includes each viewer's start, and one seed's varies by about 0.02.

| | messages | lone adverts | packets | the CDN's share |
| --- | --- | --- | --- | --- |
| 40, ample | 214 → 133 | 94 → 21 | 688 → 567 | 0.082 → 0.082 |
| 400, ample | 219 → 148 | 108 → 28 | 631 → 598 | 0.331 → 0.161 |
| the same, files of 4 s at 12 s | 153 → 119 | 43 → 12 | 614 → 546 | 0.201 → 0.202 |
| 40, mixed | 162 → 147 | 31 → 15 | 578 → 557 | 0.196 → 0.205 |
| 400, mixed | 168 → 146 | 72 → 27 | 507 → 540 | 0.478 → 0.339 |
| `rtc-loader-close`, 400 | 121 → 118 | 8 → 5 | 428 → 423 | 0.504 → 0.504 |
| `rtc-loader`, 400 | 105 → 106 | 11 → 12 | 400 → 401 | 0.531 → 0.527 |

Where the share fell, the mesh carries more slices. The mixed race was worse on all three seeds. On eight more, the old rule for common blocks gave back 0.004, for 15 more adverts (97d2d93a).

## What each change gains

With 250 ample viewers, each on top of the last, on three to six seeds. The times are from a block's first holder to half of the viewers, and to 95%.

| | messages | lone adverts | ms | the CDN's share |
| --- | --- | --- | --- | --- |
| as it was | 223 | 110 | 274, 414 | 0.26 |
| [no false word of being unfed](bugs/loader-unfed.md) | 236 | 109 | 277, 427 | 0.155 |
| [no holding back for the first slice](bugs/loader-first-slice.md) | 236 | 110 | 264, 416 | 0.14 to 0.155 |
| news that waits | 160 | 37 | 360, 581 | 0.155 to 0.165 |
| the origin's lull | 154 | 33 | 356, 578 | 0.135 |
| ten parents | 140 | 24 | 383, 612 | 0.134 |

**Waiting is not free.** It adds 100 to 170 ms to a block's spread, and about 0.02 to the CDN's share at 250 and at 1,500 viewers. The origin's lull wins that back: with 1,500, the share was 0.157 before both and after both.
That rule has its own cost. In the race of 40 the origin now turns viewers away, and each tries again about every 12 s.

A parent that claims every block now makes its child slow to tell of them, where that took two. The child's heartbeats still tell, so the harm is a few hundred milliseconds.

## The designs that were raced

All are switches in 9d65af72. These ran with 400 ample viewers on one seed, before the mends, so the times are a better guide than the share.

| | lone adverts | ms to half |
| --- | --- | --- |
| as it was | 110 | 276 |
| **none for a block that two parents had offered**, not three | 83 | 274 |
| none for a manifest, or for what the child has itself advertised | 104 | 280 |
| each child is told promptly of a stripe: a third of the blocks | 63 | 302 |
| at least 150 ms between two to a child, not 60 | 71 | 333 |
| only children with over the mean upload are told | 55 | 313 |
| each request that an advert draws earns two more | 38 | 394 |
| ten parents; seven | 77; 55 | 315; 368 |
| heartbeats and rides only | 18 | 538 |

Every one buys adverts with time, at much the same rate. What won is to pay only when time is worth something. With plenty, the first half of the delay is spare, and at 1.3 heartbeats a second
from each parent a viewer hears from someone every few tens of milliseconds. Those rules that share a link's knowledge hardly help: the child's word is as late as the parent's.

- *Standing requests in place of adverts.* With looser rules for making and keeping them they brought up to two thirds of the blocks, but 6 to 10% came twice, and the CDN's share rose by up to 0.15.
  Probably a late one leaves a hole, and a range is bought from the hole on. Keeping each piece number's first taker at the origin saved 50 ms and 2 to 6 messages, and no bytes. It was not worth a longer tenure for a liar.
- *Eight parents* saved 4 more messages, for 0.015 of the share. Ten cost the mixed race 0.01, which is why the number follows the supply. With two thirds keeping their upload and 15% crashing, ten cost nothing.
- *A heartbeat of 1 s* saved 4, and leaves too little before a child takes its parent for gone.
- *First copies first at the origin* gained nothing. We had guessed that repeats of the first slice filled it. Manifests for too many children did.

## Layered streams

Nothing changed. In `rtc-extra-time` lone adverts are under 1% of the bytes, so there was little to turn into efficiency.

| efficiency | seeds | without | with |
| --- | --- | --- | --- |
| no lone advert for a common upper block (e10004e6): 500 viewers | 8 | 0.820 | 0.822 |
| the same: 800, with round trips of 60 to 230 ms | 8 | 0.728 | 0.738 |
| lone adverts for children that share nothing too (3f88b3d1): 500 | 6 | 0.824 | 0.828 |
| the same: 800 | 6 | 0.733 | 0.741 |

Each is within its noise, of 0.005 to 0.01. On earlier code the first two were −0.010 and +0.021, so a deep mesh may gain a little, and that is worth more seeds.
A child that shares nothing would pay to acknowledge its adverts out of [its allowance](non-sharing-viewers.md).

## What is left

Of the race's 42 other messages, 21 are adverts, perhaps half of them heartbeats. Requests are 18, of which 5 ask for nothing.
Each tracker still refers six viewers a second to a full origin. With three trackers, those handshakes take 5% of an origin of 6 Mbps.
