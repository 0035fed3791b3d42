# base-303: a slow child gave up each handshake with an origin that was back

**Found by** tracing simulated failures.

**How it showed, and why.** A former child gives each try about four round trips. In seed 93000326 a busy uplink of 170 kbit/s seems to have needed longer, since it tried again and again beside an idle origin.

**Open.** A try was given three times as long if a new segment had come meanwhile. One viewer in `TestAWayDownOfTwoSecondsDoesNotCostTheBase` then skipped 40 segments of 120. That was not traced, and the change was taken out.

Later traces (81001489, 81003145) showed more. A viewer finds that its uplink is choked only from its requests, and in an outage it makes none. So it keeps its children and its handshakes, and all its connections are in backoff when the stream returns. Timing its requests for contacts during the outage helped one trial of eleven, and was not kept.

**Test.** `TestASlowHandshakeWithAnOriginThatIsBackIsLeftToFinish` is expected to fail.
