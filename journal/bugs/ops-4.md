# ops-4: the program called itself 0.1.0, which it cannot talk to

**Found by** the independent review of f5c650e.

**How it showed.** `layermesh version` and the packages said 0.1.0. A relay beside an origin of another release logged only `no_signal`.

**Cause.** The number was not raised with the protocol, and the relay did not log its diagnosis.

**Mend.** It is 0.2.0, and a test ties that to the changelog. A relay logs why it cannot reach the mesh. A viewer of 0.1 has no message for a newer server, shows no text that a server sends, and hangs up
without a word, so only the guide can warn of that. Its page is mended by a reload.

**Nothing here can change what 0.1 says.** Its `watch` (b67ec26) has three sentences for why it has no connection, all fixed: that no tracker answers, that the tracker knows of nobody, and that a firewall may be blocking UDP.
A server can only choose among them, by failing the challenge, by naming no contacts or by letting handshakes hang. None speaks of a version, and the other two are further from the truth. So there is no test.

**Tests.** `TestTheReleaseHeadsTheChangelog`, `TestARelayLogsThatItsTrackerIsOfAnotherRelease`.
