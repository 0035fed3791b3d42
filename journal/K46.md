# K46: one television's token admits any number of players (open)

**How it shows.** Whoever has a token, or the session that it was exchanged for, can play to the end of the broadcast, and so can everyone that it is passed to: `TestOneTokenDoesNotAdmitAnyNumberOfTelevisions`.

**Cause.** Sessions are signed and not stored, so that they hold at every relay. A relay cannot count the players behind a CDN, and has no way to hear of a revocation.

**Tried.** Nothing was built. A limit on each token's requests would turn away honest televisions, since a site's tokens of the same second are identical unless it adds a claim of its own. A token's `until` limits the harm.
