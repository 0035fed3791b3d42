# sec-222: with tickets, a relay refused televisions unless it was given a secret

**Found by** a review of warnings that stood in for a right default.

**Mend.** A relay with no secret of its own derives one from the secret that the origin gives it for objects. So all of the operator's relays agree, and a retired one is shut out. Until it has that, or the time, it answers 503, where it had answered 403.

**Cost.** With that secret, a retire ends every television's session. **Test.** `TestARelayWithNoSecretOfItsOwnAdmitsTelevisionsByTheOrigins`.
