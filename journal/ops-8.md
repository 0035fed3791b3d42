# ops-8: the status says `no_feed` just after the feed has resumed

**Open.** The origin came back on a replica. One scrape said `no_feed` 0.3 s after a new segment was acknowledged. The next was right.

**Cause.** The dashboard and `/metrics` show a snapshot that is taken once a second. The log has `waiting for the feed` at the start, and `on air` two snapshots later; the scrape fell between the second and the third.
By the second, the encoder had been handing segments over again for 0.2 s, but only a segment that is newly announced counts as feed. `/healthz` works the status out afresh.

**Tried.** Nothing. The status could be worked out for each scrape, or a snapshot taken when it changes.

**Test.** `TestTheStatusIsOnAirOnceASegmentIsAcknowledged`, which is expected to fail. It shows the old snapshot, and not the segments that are handed over again.
