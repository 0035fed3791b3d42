# relay-two-secrets: relays with different ticket flags refused each other's televisions

**Found** by an independent test of the clients. A session from a relay with `--ticket-url` got 403 at one with `--ticket-key`, and its
segments got 404.

**Cause.** `--ticket-key` also set the secret for HLS, in place of the origin's. That dates from before [the origin gave one out](sec-222.md).

**Fix and cost.** Only `--hls-secret` replaces the origin's. Relays that relied on their key now need that flag for sessions to outlast a
retire or a lost disk, and to serve HLS before they have reached the origin. Accepting both secrets would have mended only one direction.
Relays that are given different values of `--hls-secret` still disagree, and nothing names that.

**Test:** `TestHowARelayGetsItsTicketsDoesNotChangeItsSecretForHLS`.
