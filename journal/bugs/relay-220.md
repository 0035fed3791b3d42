# relay-220: a relay that lost the origin served the rehearsal

**Found by** an independent test of the clients.

**Cause.** A relay asked for the reach only when a viewer rewound. With the origin away it went by the last answer, however old.

**Fix.** It asks every few seconds, and forgets the reach when the signed programme says that another match has begun.
Through an outage it still serves what was open when that began. **Test.** `TestARelayThatLosesTheOriginDoesNotReopenTheMatchBefore`.
