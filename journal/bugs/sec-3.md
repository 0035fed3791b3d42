# sec-3: 3 Mbps of SCTP heartbeats stopped an origin's seeding

**Found by** the independent review of f5c650e.

**How it showed.** A packet of 144 heartbeats drew 144 packets, nine times its size. All that leaves is charged to the upload, so an origin of 20 Mbps had none left.

**Cause.** pion answers whatever it is asked, and nothing bounded it. Heartbeats were only one way: a byte of data after many gaps draws a full packet of acknowledgement, and a replayed handshake draws a flight.

**Mended.** Only a packet with new data leaves freely. Every other must be paid for from its connection's account (`rtc/account.go`), which earns as much as the node chooses to send, and an eighth of what arrives.
An account that has run out is granted more from a sixteenth of the upload, shared by source. A packet with over three chunks that are not data ends the connection.

At first an account could save only 128 kB. A cut of 6 s used that up in resends, and an honest connection then took up to 7 s longer to recover than before. By sending it can now save 2 MB
(`TestAConnectionInUseCanAffordToRepairACut`).

**Tests.** `TestANeighbourDrawsOnlyAPartOfWhatItSends`, `TestOneSourcesConnectionsCannotDrawAllThatIsUnearned`. With real processes under the same attack, viewers now play every segment.

**Cost.** A path that loses over half of its packets is repaired more slowly, and so is a connection that is cut before it has sent much: by a timeout or two, of up to 3 s each. A viewer that states no upload completes about ten handshakes a second that others began, after a burst of fifty or more.
