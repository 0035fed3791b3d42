# One core, for the lab and the product

**Problem.** An audience of 200,000 can be had only in simulation, and a simulation says something only about the code that it runs. That code
must also run natively and in a browser, and a failure in one run of a thousand has to be repeatable.

**Options.** Only the last was built. This entry was written afterwards, and its figures are from the entries that it names.

- *A model of the protocol, beside the product.* It is the quickest to run, and every result would rest on the two agreeing.
- *The product as it would usually be written*, with a goroutine and timers for each neighbour, over a virtual clock. The order in which
  goroutines run is not ours to choose, so a seed would not repeat a run.
- *A second peer in JavaScript, for the page.* It would be a far smaller download, and every rule would be written and tuned twice.
- **State machines with no clock, socket or goroutine**, which a driver calls and which say when to call again (`internal/mesh`).

**What it bought.**

| | |
| --- | --- |
| `sim` against real sockets, `cup-final` at 2,000 | 0.930 and 0.929 ([swarm](swarm.md)) |
| A failure among 2,000 random runs | replayed from its seed ([fault-explorer](fault-explorer.md)) |
| A hostile viewer | a real peer behind a liar, with no switch in the core |
| A test of the core | a story told to one machine, with no waiting (`internal/lab/script`) |

**What it cost.**

- The page carries Go's runtime, and is 1.45 MB. An origin that serves it can admit under three new browsers a second ([browser-peer](browser-peer.md)).
- The simulator runs the whole peer, which is 60% of its profile ([simulator](simulator.md)).
- The core is the same everywhere, but the network under it is not. Real handshakes are slower than the model's ([webrtc-transport](webrtc-transport.md)),
  and a fault in measuring uplinks hardly moved the simulated score ([real-uplinks](real-uplinks.md)).
- The published designs need a few hooks in the core (`peer.Rules`), which the product never sets ([anchors](anchors.md)).
- The core cannot use a library that takes a lock or reads a clock, so the tracker has a token bucket of its own.
