# relay-9: a short silence cost a viewer its place at a full relay

**Found by** the independent check of the promises.

**How it showed.** A viewer at a full relay got no video for 2 s, on a busy machine. It left, and came back to the queue.

**Cause.** A place belonged to a socket, and since [relay-4](relay-4.md) a viewer closes one that is silent for 2 s.

**Mend.** A place belongs to the viewer's address, which it proves. It is kept for 5 s without a socket, also when the relay hangs up because it has lost the stream. [A viewer that waits out an outage](relay-11.md) keeps it for longer. An Unsubscribe before the close frees it at once.
A viewer that leaves its relay asks that one again last, before it joins any queue. One that was using its place has time to begin again before it counts as idle, and one that was not gains nothing.

**Tests.** `TestAChildThatChangesItsSocketKeepsItsPlace`, `TestAViewerAtAFullRelayLosesNothingByAShortSilence`, `TestAChildKeepsItsPlaceWhileItsRelayIsBrieflyUnwell`,
`TestAfterASilenceItGoesBackForItsPlaceIfTheOthersAreFull`, `TestAChildThatLostItsSocketIsNotTakenForIdle`, `TestAPlaceIsKeptOnlyBriefly`, `TestNewSocketsDoNotHideThatAPlaceIsUnused`.

**Cost.** A viewer that crashes, or moves to another relay, keeps the next one waiting for 5 s, and `/healthz` counts it for as long.
