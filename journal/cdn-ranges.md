# Ranges in place of blocks

**Decided.** A viewer asks a CDN for a range of one object, which has all of a segment's layers. It asks once for the layers beyond its aim, and once for what the mesh has left.
This replaces the requests for each layer and block of [cdn-parent](cdn-parent.md). It costs about 0.02 of efficiency in a hybrid audience, for under a third of the requests.

## The problem

A CDN charges for requests, and a broadcaster counted 17 a second from each viewer. The CDN also fetched most of the video from the origin twice, as layers and as blocks.

## The options

| | |
| --- | --- |
| an address for each run of blocks | Not built. A segment has 2,000 runs, and a cache would fetch each from the origin. |
| ranges of each layer | Still up to five requests. Kept for relays, which ration by layer, and for the base, so that `cdn_fill = "base"` costs the origin only that. |
| **ranges of the whole video** | One fetch from the origin. It answers with the whole object, so a cache that passes ranges on cannot multiply that. |

A viewer with no parents puts the base in the same range, if there would be time to fetch it again alone. With the manifest that is two requests, and the news adds one every 5 s.
To fold the manifest in as well would need its length before it is made.

## The numbers

| | before | after |
| --- | --- | --- |
| `rtc-hybrid`, 1,000 viewers, simulated, one run: requests a segment | 5.2 | 1.5 |
| its efficiency | 0.812 | 0.795 |
| twelve real `watch` that upload 2 Mbps, behind nginx, 40 s: requests a segment | 5.5 | 0.8 |
| nginx's fetches of video from the origin, a second | 17 | 1 |
| a real `watch` with no UDP: requests a segment | 6.2 | 2.2 |

The loss is blocks that a range includes though they are held: 1.9% of all video in `rtc-hybrid`. A third request would win some of it back.

The saved scenarios showed two faults in the first version. These are means of 16 to 18 seeds.

| efficiency | blocks | one range | two where no other is planned | and long ranges cut |
| --- | --- | --- | --- | --- |
| `cdn/half-the-base` | 0.484 | 0.440 | 0.499 | 0.499 |
| `cdn/short-delay` | 0.672 | 0.624 | 0.664 | 0.686 |
| `cdn/half-the-video` | 0.713 | 0.689 | 0.696 | 0.696 |

At a delay of 2.5 s and a download of 1 Mbps, a late base waited behind the next segment's range: 20 skips in 60 runs, where there had been none. So a range is cut short if it would take longer than a late base can wait. That ended them.

Seeding used to buy random blocks. Now a viewer with idle upload sometimes begins its first range early, at a random block within its aim. That gains 0.013 in `rtc-hybrid` (0.779 to 0.792), with no more requests.
