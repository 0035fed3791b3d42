# K26: some viewers missed the base where relays gave most of the upload

**How it showed.** With 75% sharing nothing and 20 relays, 6 viewers of 1,150 were under 99% of the base, at a cover of 7.5.

**Cause and mend.** It went with the mends to [base-3](base-3.md) and [K29](K29.md), and was not traced further. The same run then had one such viewer, and with both it had none.
Three seeds of a shorter run have none. The simulator has no fall-back, by which a real viewer would also go to a relay's WebSocket.

**Test.** `TestSimulatedAudienceThatReliesOnRelaysGetsTheBase`.

**Left.** The slowest 1% still wait 10 s for a first picture, where they waited 14.
