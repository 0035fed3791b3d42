# A tab's CPU

**Decided.** Messages and timers enter Go by `go:wasmexport`, and leave by `go:wasmimport`. A tab with time in hand takes them on [the long beat](a-long-beat.md).
In a sliced stream, a common block is never advertised by itself, and [most other news now waits too](news-that-can-wait.md). Our own player takes 13 to 15% less CPU than d3d9c289, and a browser with the loader took 11% less in one pair.
**The gap to p2p-media-loader is narrower, and not closed.** All figures are real, unless they say otherwise.

## Where the loader's time went

Forty browsers had taken 0.63 of a core each, and the rival's 0.40. These are ms a second, by thread, in a race of six on four cores.

| | ours | p2p-media-loader |
| --- | --- | --- |
| the page's thread | 110 | 32 |
| its pool, which compiles WebAssembly and collects garbage | 22 | 8 |
| WebRTC and the network | 134 | 130 |
| decoding, drawing and the rest | 95 | 104 |

The pool falls to 10 after a minute or so. By Chromium's profiler, about a quarter of the page's thread was the way into and out of Go: `syscall/js` decodes each name,
sets a finalizer on each object, and runs the scheduler, which sets a timer. Chromium's own dispatch was a fifth, and sending a tenth. SHA-256 and the lock were 6% each, and Go's collector was nothing.

What grows with the audience is messages. In a simulated race of 40, a viewer sent 244 a second, and 128 of them were lone adverts. Each of a child's 16 parents told it of the same block.

## What each change gains

| | before | after | |
| --- | --- | --- | --- |
| direct calls out of Go, but `syscall/js` into it | | | the way in was still a third of the page's thread |
| direct calls both ways: Go's share of the page's thread | 70% | 60% | with the quicker lock |
| the long beat, beside that: six tabs, side by side, ms/s | 228 | 211 | not at the loader's usual delay, which is too short |
| no lone advert for a common block: messages a second, simulated | 241 | 210 | |

| all together, in turn, ms/s | before | after |
| --- | --- | --- |
| our player, six tabs, against d3d9c289: three pairs on a busy Xeon | 207, 258, 222 | 188, 192, 185 |
| the same: one pair on an EPYC | 227 | 197 |
| a lone tab: likewise | 105 | 99 |
| the loader, 24 browsers, against the same commit without these changes: likewise | 519 | 462 |
| of which the page's thread | 136 | 102 |

In that race the CDN gave viewers 4.6 and 4.5% of what they played, and nobody stalled. The rival was not run beside it.

A direct call does not run Go's scheduler, so goroutines and Go's own timers wait for an ordinary one. A timer takes that way every 100 ms or so.
The loop's timer is the page's own. The new code took 8 kB, which was won back by not inlining two more packages.

## Fewer adverts

Simulated: 400 loaders with ample upload, files of 2 s, a delay of 3 s and an origin of two copies. One seed's share from the CDN varies by about 0.015.

| | seeds | lone adverts | share from the CDN |
| --- | --- | --- | --- |
| as it was | 5 | 1 | 0.151 |
| **none for a block that over two parents had offered** | 5 | 0.71 | 0.146 |
| over one | 5 | 0.54 | 0.156 |
| at most 200 a second | 5 | 0.72 | 0.155 |
| at most 100 | 5 | 0.49 | 0.180 |
| ever fewer to a child that asks for nothing | 1 | 0.35 | 0.192 |

The last cost nothing with 40 viewers, which is why the race alone must not judge this. On four fresh seeds the chosen rule took 0.151 against 0.159. Where upload is short, few adverts go alone, and nothing changes.

## What is left

Chromium takes about 0.1 ms for each packet, in three threads, and the rival brings most of its bytes by TCP. In a race of five the page's thread still took 89 ms a second.
SHA-256 in the browser's own code would save about 6 ms a second, but it answers later, and the core checks a block as it comes.

## The first attempt

It aimed for a fifth less than 4beecc4, and missed. It kept only this: a page that is in sight uses its own timers, and its worker checks them.

**Problem.** A tab took 285 ms of CPU a second before decoding anything. A bare page that moves the same packets takes 213, or 113 if they come in long bursts.

**Where it goes.** Six tabs passed 4 Mbps to each other on loopback, as in `make bench-cost`.

| | share |
| --- | --- |
| Chromium's threads for WebRTC and sockets | 47% |
| the page's thread | 41% |
| of which the core, with SHA-256 | about 7% |
| of which crossing between JavaScript and Go, and Go's scheduler | about 17% |
| the timers' worker | 5% |
| background threads and drawing | 7% |

So a fifth less means removing four fifths of all that is ours, unless packets come in bursts.

**Options.** Each pair ran at the same time on the same four cores, once, since the machine's other work moved the figure by more than the changes did.

| | ms/s | beside it | |
| --- | --- | --- | --- |
| **the page's own timers, and fewer readings of the clock** | 268 | 287, without them | kept |
| an earlier form of that | 292 | 309, for 4beecc4 | |
| one entry into Go for all of a connection's waiting messages, with no delay ("Try entering Go once for each burst of messages") | 201; a lone tab, 110 | 196 and 106, without it | no gain |
| messages and timers held for a beat of 48 ms | 226, at 3.4 Mbps | 278, at 4.0 Mbps, for 4beecc4 | 4% less for each byte |
| a beat of 16 ms ("Try running the page's peer in bursts") | 280, alone | 241, some minutes earlier | as many context switches as before |

A later build took 191 beside 4beecc4's 189, and 184 against 163 when they ran in turn. A lone tab that an origin feeds took 121 beside 123, 135 beside 135 and 106 beside 115,
so a sender that batches hardly helps it either. There the page's thread is half of the cost.

We had guessed that a beat would do for a tab what it did for [a relay](native-stack.md). It probably fails because the page does not decide when packets leave. Chromium sends
four and waits for an acknowledgement, and acknowledges every second packet at once. On a real link the uplink would space them out anyway.

**Not built.**

- *Longer slices* would make fewer messages, but [cost browsers a fifth of their efficiency](packet-overhead.md#slices-and-chromium).
