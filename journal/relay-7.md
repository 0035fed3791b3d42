# relay-7: a viewer at a relay is slow to come back after a long outage

**Open.** After the origin had been down for longer than the delay, a viewer with no UDP took 3 s to get its relay back. It lost two to four segments that the mesh played, and reported some of those skips up to 1.5 s late.

**Cause.** A relay that lacks the stream hangs up, so that its children try another. When all do, a viewer rests for up to 6 s between rounds, and nothing tells it that they are well again.

**Tried.** Nothing. Shorter rests would cost a relay thousands of handshakes a second. It could keep the sockets and invite them again, but it needs a message for that: a dismissal says that it is full.

**Test.** `TestItHasItsRelayBackAsSoonAsTheOriginIs`, which is expected to fail.
