# A loader at ease, and what a tab cannot save

**Decided.** A loader whose last three files all came from the mesh, within 0.8 of their delay, is *at ease*. It then handles its messages and timers once in 32 ms.
Only a file's tail is bought, and not the blocks that hold it. A viewer that has left for a full line returns at once if the next file shows that it was not.
**The aim, a browser's CPU equal to p2p-media-loader's, is missed.** This follows [a tab's CPU](a-tabs-cpu.md). Figures are real unless they say otherwise.

## The floor

Two bare pages sent each other bytes by data channels, on loopback, with nothing else (e13d4216). Each row is one run of 6 s, for one browser.

| | ms/s | of which the page's thread |
| --- | --- | --- |
| 16 idle connections, in the threads that serve them | 11 | 2 |
| the same, and a timer every 4 ms that does nothing | 66 | 58 |
| 100 messages of 30 bytes a second, each way | 155 | 48 |
| 360 kB/s each way, in slices of four packets, evenly spaced | 190 | 44 |
| the same slices, four at a time | 101 | 18 |
| sixteen at a time | 83 | 10 |
| in messages of 14 kB | 116 | 19 |
| of 65 kB | 71 | 10 |

So **a wake-up costs, and a byte hardly does**. A timer is 0.2 ms, and a lone small message over 1 ms, since it wakes four threads at each end, and most of them again for its acknowledgement.

We guessed from this that bursts would halve a tab's cost. They do not, because a home's uplink spaces the packets out again.
In the race, the three threads of the network take about 0.2 ms for each packet, **whoever sends it**: the rival, which sends whole files in one burst, pays what we do.

| eight browsers, one run each, ms/s | no loader | the rival | ours, before this work |
| --- | --- | --- | --- |
| the part of the video that came by WebRTC | 0 | 0.61 | 0.97 |
| UDP packets a second, both ways | 0 | 785 | 1,125 |
| the network's threads | 53 | 208 | 274 |
| the page's thread | 46 | 49 | 153 |
| its pool, which compiles and collects | 5 | 12 | 23 |
| decoding, drawing and the rest | 159 | 165 | 168 |
| all | 263 | 434 | 618 |

The rival pays 171 for 0.61 of the video, so it would take about 535 if it shared as much as we do. With 40 viewers it shares 0.3, which by the same price is 347.
**No page that shares nearly all by data channels can equal that**: 3 Mbps each way is 975 packets a second with acknowledgements, and so 195 ms before any script has run.
A page can change neither the size of Chromium's packets nor how often it acknowledges them. That puts the least ratio near 1.3 on this machine, whose wake-ups are dear.

## The page's thread

`perf` gave 54 ms/s to scripts and WebAssembly, and twice as much to Chromium and the kernel. The 54 were flat: SHA-256 7, the lock 3, Go's runtime 10, fetching 5, and no other package over 3.
So no function was worth mending. WebCrypto would answer from another thread, which costs about what it would save; that was not built. What helps is to do the same work in fewer visits.

The machine's speed varied by a quarter between runs, so each figure is the page's thread over Chromium's compositor, whose work is always the same.

| beat | page's thread over the compositor | from the CDN, % |
| --- | --- | --- |
| none | 2.75, 2.90, 3.04 | 3.4, 2.4, 2.4 |
| 16 ms, at ease | 2.60, 2.60 | 2.4, 2.4 |
| 24 ms, always | 2.36 | 2.4 |
| **32 ms, at ease** | 2.22, 2.14 | 6.7 and 5.7, on cores that other work was filling |
| 48 ms, always | 2.23 | 2.6, with files 0.7 s later; and 64 in a run on a very busy machine, which was not traced |

## When it may

A beat adds to every hop, and at a delay of 3 s the hops are what a large mesh lacks. These are simulated, with a stand-in for the beat (e13d4216): the CDN's share, as the mean of eight seeds.

| | 40 viewers, ample | 40, mixed | 400, ample, with an origin of two copies |
| --- | --- | --- | --- |
| no beat | 0.072 | 0.178 | 0.168 |
| 16 ms, always | 0.071 | 0.183 | |
| 32 ms, always | 0.072 | 0.195 | |
| **32 ms, at ease** | 0.072 | 0.179 | 0.181 |
| the part of the time that was at ease | 0.78 | 0.10 | 0.05 |
| fresh seeds and later code: no beat, and at ease | 0.068, 0.068 | 0.169, 0.172 | 0.131, 0.141; and 0.135, 0.137 |

The last column may lose up to 0.01, which is about its noise. Keeping the origin's children off the beat gave 0.136 there, and halves the gain of a small audience, so it was left out.

- *The parents' lateness as the test*, under 0.5, never held: it was 0.55 with eight viewers and seconds to spare, since the origin takes so long over one copy.
- *Nine parents while at ease* (5db8a234) took 580 packets a second to 558, and cost nothing. A rule by the supply alone had just been made, and does the same with no state.

## The lost saving

The CDN's share had gone from 1.8% to 4.6% with [the lock](the-lock.md), and not with the rules for waiting. A tail must reach the picture, so the race's files have one of 16 kB, and it was bought in whole blocks of 14 kB. See [loader-tail](bugs/loader-tail.md).

The mends since release 0.5 had been suspected of far worse. They are not the cause: with 14 browsers on eight cores, side by side, that release took 86% from the CDN and the mended loader 81%.
No traced run lost a file to a silent range. A thief that took 15% of each core, in bursts of 30 to 60 ms, left 2.4, 5.6 and 7.5%.
What collapses is a machine that is *full* while a file spreads. All its viewers' frames are then late at once, which looks like a full line, and [they leave](bugs/loader-hiccup.md).

## Old against new

Release 0.5 and 2e044321 ran in turn, with ample upload. The new one also has that day's fewer adverts and parents. Nobody stalled with either.

| | release 0.5 | now | the rival |
| --- | --- | --- | --- |
| 40 browsers on 32 idle cores: a browser, ms/s | 481, 477, 477 | 448, 418, 439 | not run; 299 to 311 at the last release |
| its page's thread | 110, 107, 106 | 89, 77, 85 | |
| the CDN to viewers, % | 4.6, 4.6, 4.6 | 2.7, 2.4, 2.5 | |
| all of the CDN, % | 9.5, 9.6, 9.6 | 7.9, 7.4, 7.4 | |
| 8 browsers on eight cores of a busy machine: a browser, ms/s | 595, 599, 555 | 542, 583, 553 | 418, 453, 350 |
| its page's thread | 151, 149, 139 | 116, 126, 118 | 52, 53, 47 |
| the CDN to viewers, % | 4.6, 4.5, 32 | 2.4, 2.5, 2.4 | 47, 46, 61 |

So a browser takes 9% less, which is about 1.43 times the rival's earlier figure, and the page's thread 22% less.

**A full machine still loses most of the saving.** With 12 browsers on eight cores, in turn, release 0.5 took 4.6 and 4.5% from the CDN, and the new one 46 and 61%.
The cores were 92 to 99% busy in those two runs and 82 to 93% in the others. Other work seems to have been on them: in one they were full before any viewer came, and in the other the first picture took three times as long, which is before the loader starts.
To take that out, seven of each ran side by side on the same full cores. Release 0.5 took 54 and 64%, and the new one 21 and 61%.

## The last race

`make compare` with 40 browsers and ample upload, at 03d1a906, the rival and ours in turn, on seeds 9221 to 9223. The machine ran nothing else, but its host stole much of its time.

| | ours | the rival |
| --- | --- | --- |
| the part of the time that was stolen, % | 4, 11, 11 | 16, 5, 7 |
| a browser, ms/s | 454, 474, 442 | 352, 333, 330 |
| its page's thread | 92, 107, 92 | 45, 39, 42 |
| the CDN to viewers, % | 2.4, 6.0, 4.6 | 69, 71, 76 |
| all of the CDN, % | 7.4, 11.1, 9.6 | the same |
| stalls | 0, 0, 0 | 2, 6, 4 |

So the ratio is 1.36 by the medians, for 1.55 at the last release. This build has less inlining than 2e044321, to keep the page's size. The page's thread looks dearer, but the stolen time hides whether it is.
With a like share stolen, release 0.5 had taken 45 and 28% from the CDN, and 5548b2d6 45, 11 and 8%.

## What is left

Of about 550 ms/s with eight browsers, 263 are spent with no loader, and about 190 more on packets. The page's thread adds 70, and compiling 15 in the first minutes.
A beat that sleeps while nothing is due might save 5. Longer messages would save more, but [wait for Chromium's acknowledgements](packet-overhead.md#slices-and-chromium).
