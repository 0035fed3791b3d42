# A loader that never makes playback worse

**Decided.** The loader stands between a player and its own network code. It holds a request while the mesh works, makes ranges by the player's own means, and tells the player the time that the CDN would have taken.
It stays off any line, and out of any buffer, that has no room for it. [docs/developers/loader.md](../docs/developers/loader.md) is the guide, and [the runs](runs/loader.md) have every figure.

## Where it attaches

| player | chosen | not chosen |
| --- | --- | --- |
| hls.js | `config.fLoader`, round whatever loader was there | A `fetch` of our own, as in the first trial. It loses `xhrSetup`, CMCD and the site's own loader |
| Shaka | A plugin for HTTP, ranked between Shaka's and the site's. A request filter marks each player's own requests | A scheme of our own: the plugin is chosen before the filters have run |
| video.js 8 | A proxy for the engine's `xhr` | Its hooks, which can change a request but not answer one |

Every file has at least one real request, so there is always a real answer to take headers and errors from.

The loader has its own build of the peer. That is only 1% smaller than the page's, and costs the program 2.4 MB and each build a second packing. It keeps AES and the list of tracks out of the page.
Files are unlocked in Go, and not by WebCrypto, so that the rule is written once and a page on plain HTTP works.

## What the player is told

A full mesh gives no samples of the CDN, and a range gives poor ones. A short one is mostly a round trip, and one pause of the page would pass for a line fifty times slower.
So a range only bounds the time that the whole file would have taken, and the usual time is moved no further than into those bounds. Under a quarter of a file says nothing.
Bytes that the mesh brought meanwhile can excuse a slow answer, but never raise the rate: a quick mesh is no sign of a quick CDN.

## A narrow line

The first version passed every test on loopback. Then each player was put behind a shaped line, beside a twin with no loader (`make bench-loader`). The renditions were 0.5 and 1 Mbps. Each cell is the stalls of hls.js, Shaka and video.js in 40 s, from one run.

| line, Mbps | no loader | first version | with the rules below |
| --- | --- | --- | --- |
| 0.8 | 0, 0, 0 or 1 | 6, 5, 5 | 0, 0, 1, having fetched only the list |
| 1.8 | 0, 0, 0 | 1, 2, 0, and two chose the lower rendition | not run; it is under the same limit |
| 20, and then 0.8 | 0, 0, 0 | 4, 2, 5 | 3, 0, 0; and 0, 0, 0 with the last |

| cause | rule |
| --- | --- |
| The peer's megabyte took half of the line for 25 s. Loading it after the first picture was not enough. | It is fetched only on 3.2 Mbps or more, just after a file. |
| The mesh brings later files while the player waits for a range of this one. We had guessed that room for headers, 1.25 times the rate, would do. | Joining needs twice the rendition's rate. |
| The line had fallen, but the median of old samples still stood, and the mesh kept the line full. | A request that takes half a segment, with the line under 1.5 times the rate, ends the stay and replaces all samples. |
| hls.js then averaged for three more files, with no buffer left to do so in. | Its estimate is set. |

The price is that a viewer whose line decides its rendition seldom takes part. Such viewers take the fewest bytes from the CDN, and have the least to give.

## A line that falls

Those runs were 8 s behind live. At 6 s, with a fall from 20 to 0.8 Mbps, all three players stalled, and video.js's twin did not. We had blamed the shorter buffer. A trace of each request showed two other causes.

| cause | rule |
| --- | --- |
| The mesh had found the line full after 1.0 to 1.5 s, but the loader waited for a slow request to end, after 4.6 to 8.5 s. The mesh starved that very request. | It leaves as soon as the peer's own estimate of the download is under 1.5 times the rate. The next file has the line to itself, and measures it. |
| Shaka weighs each file by its time, and had not seen those seconds. It stayed on the high rendition for as long as its twin, with less in hand. | It is told of one file that took long enough to bring its average down. That needs two signs, since one slow request may be a pause of the page's. |

## A CDN that stands still

The one request for each file came at the end of the wait, when the player had least in hand. Its twin had had the file for seconds. The long answer was then passed on, and taken for a slow line.

| option | result |
| --- | --- |
| A reserve of 3 s in place of 1 | No stall in nine freezes of 2.5 s. But a player three files of 2 s behind has little more than that in hand. In the race's quietest pair of runs, with 16 viewers, the CDN's share rose from 5% to 21% with ample upload, and from 25% to 55% with mixed. It is in 92513ecf9. |
| **Ask the CDN first, for the tail and all beyond the aim** | Chosen. That request is made when the twin's is. Simulated, it saves up to 0.004 more, for 0.01 more requests a file with ample upload, and 0.06 to 0.29 with short. |
| The same, once the aim has settled | As many requests. The second is for blocks that the mesh was asked for, and did not bring. |

A late first byte is no longer told to the player, and is no reason to leave the mesh. video.js also fetches a key with each file, later than its twin would, and fell to its lowest rendition when that timed out. It is given 3 s more.
What remains is a second request that meets a frozen CDN. Only a longer delay or a smaller saving can remove that, since any wait is paid from the buffer.

## A busy computer

Each tab of `TheLoaderPlaysOnWith` was given a twin with no loader, and five copies ran on four cores. In all four runs that got so far, video.js stalled within 12 s of its first picture, and its twin did not.
The loader had begun at 2 s in hand, while the player was still filling its buffer, and starting the peer took the page 3.5 to 4.5 s. So it now waits until the player has caught up, and leaves if that falls under its reserve. One run in five then stalled so early, when the peer took 5.2 s.
Later in those runs the machine could not keep up at all: the twins stalled 20 times, and the loader's tabs 51. The loader costs CPU, and a player that has none to spare cannot win back what it has lost.

## video.js and adverts

After a change of rendition, its engine keeps a pending change of timeline from 0 to 0. If the sound then reaches a discontinuity before the video does, it empties its buffer and starts again.
With no loader that is a race. With the video held for the mesh, the sound always wins. The adapter clears that entry, which is its one use of the engine's private parts. If they move, the test of CMAF fails.

## When to leave

Leaving when the player stops asking would send the whole audience out at each advert break, and back through the door together. So a viewer leaves only once the mesh has brought five segments that nobody wanted.
That one rule covers a pause, a seek back and a client's own adverts. A swarm that is silent costs nothing, and is kept.

Low-latency parts are not shared. A player that asks for them is 1 to 3 s behind live, and a file needs 3 s to spread.
