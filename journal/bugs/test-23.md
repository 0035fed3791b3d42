# test-23: A test of two relays with one key failed by chance

**Found** by a run of CI: `TestViewersAtAServerToWhichTheOriginIsNeverLedAreCounted` counted 7 viewers, and not 12.

**Cause.** The origin works out when a relay began from its uptime, and takes one that began after another was last heard for that one's restart.
The test's relays were milliseconds old, so a slow signature made the second seem to have begun after the first had reported.

**Fix.** Both have been running for a minute. The check is unchanged.
