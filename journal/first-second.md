# The first second

**Decided.** The page does not wait for its WebAssembly. With a relay or CDN it plays the base from there in JavaScript, and hands over to the peer.
Meanwhile a tracker passes on its plain offers, so the peer starts with open connections. The first picture moves as soon as it is ready, up to a segment early.

**The problem.** On a line of 10 Mbps and 60 ms, a picture moved after 3.5 s and reached the top layer after 6.8. hls.js takes 1.1 s.
The benchmark stopped at `loadeddata`, and so missed the 0.7 s for which the first picture stood still.

All figures are real: a new Chromium for each start, with an origin, its encoder and twelve native viewers on the same three cores of a busy machine.
Each row of the next table is the median of only three to five starts, and the core changed between rows, so trust the steps more than the totals.

| change | the step | moving, s | top, s |
| --- | --- | --- | --- |
| none | | 3.49 | 6.7 |
| let the video go at once, and ease in at 3% | from handing over to moving: 0.78 s to 0.3 | 3.00 | 6.6 |
| handshakes during the download, with the scripts inline | a first open channel: 1.80 s to 1.39 | 2.77 | 6.1 |
| no line tables in the WebAssembly | 1,003 kB to 922, though the core grew meanwhile: 0.07 s | 2.39 | 6.3 |
| wait for a missing manifest until its segment's last chance; all layers from the third segment | a wait of up to 0.6 s for a segment that was too young; the top two segments sooner | 2.10 | 4.1 |
| **with a relay:** the base in JavaScript, beside the download | the first base came at 1.25 s | | |
| the download waits for that base, with the scripts inline | at 0.69 s | 1.10 | 7.0 |
| the peer takes upper layers from the relay | | 0.99 | 3.9 |
| it is told how fast it was downloaded | the third segment has all layers in at least 8 starts of 9, against 1 of 8 | 1.03 | 3.0 |

These are medians of nine starts, by turns with hls.js. Other work had the machine's load at 40 to 110 on 32 cores, and hls.js itself took 1.3 s.

| as it stands | moving, s | as a part of hls.js's | top, s | stalls |
| --- | --- | --- | --- | --- |
| with a relay | 1.04 | 0.80 | 3.70 | 2, in one start |
| without | 2.17 | 1.72 | 4.13 | 0 |

With a relay the top comes at about 3.0 s if the third segment's layers arrive in time, and a second later if not. Under that load they did in about half of the starts.
Two other starts that stalled were traced. In both, consecutive segments were due over 3 s apart: the broadcast itself had a gap, probably because its encoder shared the cores.

The same measurement on four cores of its own, again with medians of nine starts, gave this. hls.js took 1.08 to 1.13 s.

| on quiet cores | moving, s | as a part of hls.js's | top, s | stalls |
| --- | --- | --- | --- | --- |
| with a relay, at fd7fb80 | 0.76 | 0.70 | 2.79 | 0 |
| without, at fd7fb80 | 1.98 | 1.76 | 5.02 | 0 |
| without, once a newcomer amid plenty sheds no layers | 1.89 | 1.73 | 3.92 | 0 |

The second row had lost a whole segment. Our first guess was that younger segments filled the download. A trace of each segment's aim showed that the
top layer of the third segment was never asked for. The rule that sheds a backlog's top layers counts on fetching at 0.8 times the stream's rate,
and this viewer fetched at over three times. That rule now leaves a viewer alone for the first quarter of the delay, if the supply is twice the whole ladder.
Allowing twice the pace instead would, by arithmetic, still have shed the layer before its turn came, so we did not build that.

We simulated the change with 400 viewers in such a mesh, a fifth of them on downloads of 0.8 to 6 Mbps, on two seeds. No base was missed, and efficiency fell by 0.0002.
The worst hundredth of viewers went from 0.987 to 0.981 and 0.918. The slowest hundredth's first picture was unchanged on one seed, and 0.27 s later on the other.

**The floor** with a relay is about 0.7 s: three round trips for the page, two to connect, three for 50 kB on a new connection, and 0.17 s for Chromium to decode and start its sound.
Without one it is about 1.7 s: the download ends at 1.18, Go starts in 0.08, and an advert, manifests and blocks take a round trip each. Most of what is left is the processor: the decoder's start took 0.2 to 0.5 s on these cores.

## What failed

- **Fetching the first base beside the WebAssembly.** The sender's BBR filled the line's 200 ms queue, so each round trip took three times as long, and 50 kB took 0.7 s. The download now waits for it, for a second at most.
- **Shaking hands from halfway through the download.** That takes nine of those slow round trips. The answers came just after the peer had started, and it dialled afresh, which was slower than before. So the peer now adopts an answer whenever it comes.
- **Two wrong guesses** at why offers left at 0.62 s: the socket, and the wait for candidates. Neither change gained anything by itself. The cause was the estimate of how long the download had left.
- **Asking a relay the time twice**, to open two connections, gained about 0.05 s. Asking the server that gave the page replaced it.
- **All layers from the third segment in any roomy mesh** cost efficiency in short simulations of 400 viewers, one seed each: 0.822 to 0.817 on `rtc-cup-final`, and 0.881 to 0.863 on `hostile`. It is now done only where the supply is twice the whole ladder.

## Not built

- A small first WebAssembly for the handshakes: an empty Go program is half of the whole.
- The tracker's messages in JavaScript, which would be a second copy of the protocol. Ushering costs the tracker about 3 kB more of upload for each browser, by estimate, so it is refused in a surge.
- Dropping function names too would save 30 kB, and leave a panic's trace unreadable.

## Costs

A newcomer is up to a second ahead of other viewers for half a minute, and has that much less time to fetch. A panic in the page names no file or line.
The first bases from a CDN are taken before the page has heard of the broadcaster's cap, and those from a relay before it has a place there. With tickets, only the early start and the smaller download apply.
