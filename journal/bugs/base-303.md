# base-303: a slow child gave up each handshake with an origin that was back

**Found by** tracing simulated failures.

**How it showed, and why.** A former child gives each try about four round trips. In seed 93000326 a busy uplink of 170 kbit/s seems to have needed longer, since it tried again and again beside an idle origin.

**Open.** A try was given three times as long if a new segment had come meanwhile. One viewer in `TestAWayDownOfTwoSecondsDoesNotCostTheBase` then skipped 40 segments of 120. That was not traced, and the change was taken out.

**Test.** `TestASlowHandshakeWithAnOriginThatIsBackIsLeftToFinish` is expected to fail.
