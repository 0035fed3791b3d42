# sec-7: a false tracker could borrow a viewer's ticket, or the origin's proof (partly open)

**How it showed.** A doctored link named a false tracker, which passed on a real one's challenge and was admitted on the viewer's ticket (K32). A listed tracker could so pass for the origin at another.
The example site served the player's own page, which takes any link, from the origin that may ask for tickets.

**Cause.** A proof on a socket signed the challenge, and not whom it was for.

**Mended.** A proof that comes with a ticket, or is the broadcaster's, also signs the host and port that were dialled, and a server takes only its own. Any other address is free to make, so its proof names no server,
and an open broadcast can still be reached by an alias. The example serves only the scripts.

**Tests.** `TestAFalseTrackerCannotBorrowAViewersTicket`, `TestAFalseTrackerCannotAddATicketToAnEarlierProof`, `TestAFalseTrackerCannotBeTheOriginAtAnother`, `TestAServerAnswersOnlyToItsOwnAddressInTheLink`.

**Cost.** The origin and paying viewers must reach a server by its address in the link. A lone tracker or relay that cannot tell its own from `--host` or `--listen` needs `--address`.
Without it, it answers to all of the link's servers of its kind: that stops a doctored link, but not a false server that the broadcaster listed.

**Open.** That last case: `TestAServerThatIsNotToldItsAddressDoesNotAnswerToAnothers`. Such a server warns when it starts. Refusing to start would close it, and would stop every such server that runs today. That was not tried.
