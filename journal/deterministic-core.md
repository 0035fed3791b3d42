# One deterministic core, for the lab and the product

**Decided.** The protocol is state machines with no clock, socket or goroutine, which a driver calls and which say when to call again. So the
simulator, the native viewer and the page run the same code, and a seed repeats any failure.

**Problem.** An audience of 200,000 can be had only in simulation, which says something only about the code that it runs.

| not built | why |
| --- | --- |
| A model of the protocol beside the product | The quickest to run, but every result would rest on the two agreeing |
| A goroutine and timers for each neighbour, over a virtual clock | We do not choose the order of goroutines, so a seed would not repeat a run |
| A second peer in JavaScript | A far smaller download, but every rule would be written and tuned twice |

**What it bought.** `cup-final` at 2,000 scores 0.930 simulated and 0.929 [on real sockets](swarm.md). A failure among 2,000 [random
runs](fault-explorer.md) replays from its seed. A hostile viewer is a real peer behind a liar, with no switch in the core. A test scripts one machine,
and never waits.

**What it cost.**

- The page carries Go's runtime, and [was 1.45 MB](browser-peer.md): an origin that served it could admit under three new browsers a second.
- The whole peer is 60% of [the simulator's](simulator.md) profile.
- The network under the core still differs. [Real handshakes](webrtc-transport.md) are slower than the plain wire's, and [a fault in measuring
  uplinks](bandwidth-estimation.md#behind-real-uplinks) hardly moved the simulated score.
- [The published schedulers](published-schedulers.md) need hooks in the core that the product never sets.
- The core cannot use a library that takes a lock or reads a clock, so the tracker has its own token bucket.
