# sec-60: A burst of idle connections had the page refused

**Found by** `TestNoStrangerStopsTheMatch`, which failed once on a busy machine, and traced by a model's independent test of the mend to [base-9](base-9.md). It is older than that mend.

**How it showed.** A hundred addresses opened idle connections to an origin of 12 Mbps. A newcomer was answered 503, though the player then loaded in 3 s.
Of 220 newcomers in 11 s, 5 to 9 were refused in each of eight runs, all in the flood's first 2.3 s. After that its addresses are heavy. The test's newcomer comes at 6 s, so it met this only when the stranger had been kept from the processor.

**Cause.** The forecast of a download went by the gate's last round, and counted each arrival in it at the 3,500 bytes that are set aside for a handshake. So one round of 17 arrivals, which is over at once, looked like 15 downloads.

**Mend.** The forecast counts only turns to read and write. Nobody was refused in six runs.

**Cost.** While a crowd is only shaking hands, the page is served, and may load slowly. It is refused as before once enough are downloading.
An independent model measured that, twice. Of 200 who came to 12 Mbps within 0.2 s, about 39 were let in, and the last had the player after 40 s. Before, it was 22, and 23 s. A crowd that took 5 s to come fared as before.
A flood of slow requests had 2 newcomers of 220 refused in one run, and none in two more. Before, it was over 20.

**Test.** `TestABurstOfIdleConnectionsIsNotTakenForACrowdOfDownloads`.
