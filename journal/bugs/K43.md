# K43: cheap floods of the origin (partly open)

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Mended.** Goodbyes drew 1.3 bytes for each, without limit: Resumes are now shared by source, at 50 a second (`TestOneSourceDrawsFewRepliesHoweverManyItsConnections`).
Hundreds of sources on an open admin port kept an encoder from reconnecting: sources that have shown a token now have shares apart (`TestAnEncoderCanComeBackThroughAFloodFromManySources`), until the origin restarts.

**Open.** A hundred new addresses that each download the player keep a newcomer waiting for about 20 s: `TestAHundredNewAddressesDoNotKeepANewcomerWaiting`. Downloads can also hold seeding to its three copies,
and TLS hellos take what CPU is spare. Each is what an honest crowd does too.

No order of serving cures the first. A hundred and one players of 1 MB take 17.6 s at 48 Mbps, so at least 44 of the visitors wait over 10 s. They have all asked for the same, so any of them may be the honest one.
Serving the newest first would pass the test, and lose to strangers who come just after. Hosting the page elsewhere, and an ECDSA key, avoid all three.
