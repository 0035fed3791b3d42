# K46: one television's token admitted any number of players

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** Whoever had a token, or the session that it was exchanged for, could play to the end of the broadcast, and so could everyone that it was passed to.

**Cause.** Sessions are signed and not stored, so that they hold at every relay, and a relay cannot count the players behind a CDN.

**Mended.** It can count playlists, which no cache keeps and every player must go on reading. Each relay serves a token and its sessions 32 a second, and 64 at once. That is a household with room to spare, and a crowd on one token all stall.
Tokens of one second were identical, so the program's and the example's now have a random `jti`.

**Tests.** `TestOneTokenDoesNotAdmitAnyNumberOfTelevisions`, `TestACrowdOnOneSessionIsHeldBackAndNoOtherHousehold`.

**Cost.** A site must make each token differ, or the televisions of one second share a limit. Whoever has a token can stall its owner.

**Limits.** Like any ticket, a token cannot be taken back, and its `until` is what ends it. One who has paid can still pass on the playlists, as they can the video.

**Later.** The limit went by a digest of the whole token, whose last letter can be spelt in 16 ways, each with a limit of its own. The signature is now left out (`TestATokenThatIsSpeltOtherwiseHasTheSameLimit`).
It also went by the origin's time, so when that stepped back by over 2 s every television was refused until it had caught up. It goes by the relay's own (`TestATelevisionIsNotRefusedWhenTheOriginsTimeStepsBack`).
