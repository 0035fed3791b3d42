# watch-4: the census counted a viewer as playing while its player took nothing

**Found by** the independent check of the promises.

**Showed.** One viewer of six said `queued` and skipped every segment for 40 s, while the origin showed none queued, and a `base_on_time_ratio` of 1.

**Cause.** The mend of [watch-1](watch-1.md) made that state in `watch`, and the peer reports to the census.

**Mended.** `watch` tells its peer (`Peer.Falter`).

**Test.** `TestTheCensusCountsAViewerWhosePlayerTakesNothingAsQueued`.

**Cost.** A native viewer who pauses now lowers `base_on_time_ratio`.
