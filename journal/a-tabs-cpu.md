# A tab's CPU

**Decided.** A page that is in sight uses its own timers, and its worker only checks them. That saved about a twentieth in one trial. The aim was a fifth less than 4beecc4, and
**it was missed**: with the other changes to the page and the core since then, a tab costs what it did.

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

- *Entering Go through `go:wasmexport`* would avoid its scheduler for each message, and might save another twelfth. But timers and goroutines that such a call starts would not run until the next ordinary entry.
- *Longer slices* would make fewer messages, but [cost browsers a fifth of their efficiency](packet-overhead.md#slices-and-chromium).
