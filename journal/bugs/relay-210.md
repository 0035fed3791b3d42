# relay-210: a viewer that had reached only a relay never renewed its ticket

**Found by** an independent test of the clients.

**How it showed.** It went dark for good when its first ticket ended.

**Cause.** Only a tracker could set the clock by which tickets are judged.

**Mend.** They are judged by the clock that the viewer plays by.

**Test.** `TestAViewerThatHasTheTimeOnlyFromARelayJudgesItsTicketByThat`.
