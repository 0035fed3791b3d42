# sec-3: 3 Mbps of SCTP heartbeats stopped an origin's seeding

**How it showed.** A packet of 144 heartbeats drew 144 packets, nine times its size. All that leaves is charged to the upload, so an origin of 20 Mbps had none left.

**Cause.** pion answers whatever it is asked, and nothing bounded it. Heartbeats were only one way: a byte of data after many gaps draws a full packet of acknowledgement, and a replayed handshake draws a flight.

**Mended.** Only a packet with new data leaves freely. Every other must be paid for from its connection's account (`rtc/account.go`), which earns as much as the node chooses to send, and an eighth of what arrives.
An account that has run out is granted more from a sixteenth of the upload, shared by source. A packet with over three chunks that are not data ends the connection.

**Tests.** `TestANeighbourDrawsOnlyAPartOfWhatItSends`, `TestOneSourcesConnectionsCannotDrawAllThatIsUnearned`. With real processes under the same attack, viewers now play every segment.

**Cost.** A path that loses over half of its packets is repaired more slowly. A viewer that states no upload completes about ten handshakes a second that others began, after a burst of fifty or more.
