# ops-8: the status said `no_feed` just after the feed has resumed

**Found by** the independent check of the promises.

**How it showed.** The origin came back on a replica. One scrape said `no_feed` 0.3 s after a new segment was acknowledged. The next was right.

**Cause.** The dashboard and `/metrics` showed a snapshot that is taken once a second. The log has `waiting for the feed` at the start, and `on air` two snapshots later; the scrape fell between the second and the third.
By the second, the encoder had been handing segments over again for 0.2 s, but only a segment that is newly announced counts as feed. `/healthz` works the status out afresh.

**Mended.** The status, its problem and the newest number are worked out for each answer, as for `/healthz`. That waits for neither the disk nor the mesh.

**Test.** `TestTheStatusIsOnAirOnceASegmentIsAcknowledged`.
