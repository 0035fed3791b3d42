# K43: cheap floods of the origin (partly open)

**Mended.** Goodbyes drew 1.3 bytes for each, without limit: Resumes are now shared by source, at 50 a second (`TestOneSourceDrawsFewRepliesHoweverManyItsConnections`).
Hundreds of sources on an open admin port kept an encoder from reconnecting: sources that have shown a token now have shares apart (`TestAnEncoderCanComeBackThroughAFloodFromManySources`), until the origin restarts.

**Open.** A hundred new addresses that each download the player keep a newcomer waiting for about 20 s: `TestAHundredNewAddressesDoNotKeepANewcomerWaiting`. Downloads can also hold seeding to its three copies,
and TLS hellos take what CPU is spare. Each is what an honest crowd does too, and nothing was tried. Hosting the page elsewhere, and an ECDSA key, avoid them.
