# sec-7: a false tracker could borrow a viewer's ticket, or the origin's proof

**Found by** the independent review of f5c650e.

**How it showed.** A doctored link named a false tracker, which passed on a real one's challenge and was admitted on the viewer's ticket (K32). A listed tracker could so pass for the origin at another.
The example site served the player's own page, which takes any link, from the origin that may ask for tickets.

**Cause.** A proof on a socket signed the challenge, and not whom it was for.

**Mended.** A proof that comes with a ticket, or is the broadcaster's, also signs the host and port that were dialled, and a server takes only its own. Any other address is free to make, so its proof names no server,
and an open broadcast can still be reached by an alias. The example serves only the scripts.

**Tests.** `TestAFalseTrackerCannotBorrowAViewersTicket`, `TestAFalseTrackerCannotAddATicketToAnEarlierProof`, `TestAFalseTrackerCannotBeTheOriginAtAnother`, `TestAServerAnswersOnlyToItsOwnAddressInTheLink`.

**Cost.** The origin and paying viewers must reach a server by its address in the link. A lone tracker or relay that cannot tell its own from `--host` or `--listen` needs `--address`.
It used to warn and answer to all of the link's servers of its kind, which let in a false one that the broadcaster had listed. Now it refuses to start, unless only one is listed besides the origin, or one is listed by an IP address and
port of its own. Names are not looked up, since a false server's owner could point its name here for a moment.
See `TestAServerThatIsNotToldItsAddressDoesNotAnswerToAnothers` and `TestAServerFindsItsAddressByItsInterfacesOrRefusesToStart`.

**Later.** The origin's own tracker was to be left out of that choice, but was looked for by the page's address, which a link that has been read does not hold. So the package's only lone tracker refused to start,
as `make test-deb` showed. The first in the link is left out now (`TestTheOnlyLoneTrackerNeedsNoAddress`).
That is so only if the flags show no address: an origin may have no tracker, and the first lone one then took the second's (`TestAMeshCarriesOnWithoutItsTrackers`).
Of two lone trackers with none in the origin, the first still took the second's: see [ops-40](ops-40.md).
