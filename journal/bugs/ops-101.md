# ops-101: the doctor missed a shut UDP port beside a relay

**Found by** an independent test of the operator's tools.

**Cause.** It was content with video from anyone. A listed relay fetches from the origin over HTTPS, and so fed the doctor's viewer. A relay with no UDP had the stream in the same way.

**Fix.** The viewer must also connect to the origin itself, and a relay must have a parent. **Cost:** one more handshake for each tracker.

**Tests.** `TestVideoFromARelayIsNoSignThatTheOriginCanBeReached` and `TestARelayThatIsNotInTheMeshIsFound` hold the verdicts. The firewall itself was tried only by the finder's script.
