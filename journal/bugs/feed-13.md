# feed-13: a healthy playlist was broadcast in scraps

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the encoder and the players.

**How it showed.** Of a live HLS source with segments of 6 s, half was lost, and the rest kept jumping back. A film on the web, or a file named with `file:` or `concat:`, went by in seconds.

**Cause.** Only a plain file was played in real time. A playlist's segment came in a rush, which overflowed the backlog. The wait for the next passed for a stall, and ffmpeg began again three segments back.

**Mend.** All of those are played in real time. A playlist or film on the web is known by the ending of its address, or by `-f hls` or `-f dash`, and may be silent for 30 s.

**Test.** `TestWhatComesInARushIsPlayedInRealTime`.

**Cost.** Such a source stays behind by as long as it has stalled.

## It was broadcast twice

Once it had ended or fallen silent it was opened again, and repeated its last three segments, or the whole film.
Its own times cannot tell what has been had: the list that keeps its address out of `ps` counts them from 0 in each run.

**Mend.** `feed/past.go` keeps a checksum of each picture that is broadcast, and the level of its sound. A new run is passed over for as long as it follows that record.
If it does so for 5 s at the pace of real time, it is live and only looks the same, as a test card does, and it is played.

That cannot help a live playlist that has ended, which ffmpeg takes from its first segment, perhaps from before the encoder joined. So `feed/edition.go` asks the server itself.
A playlist that has ended, or a film that has been played whole, is left alone until it changes. With `--loop` a film is played again.

**Tests.** `TestAPlaylistThatIsOpenedAgainRepeatsNothing`, `TestALivePlaylistThatEndsIsNotPlayedAgainUntilItGoesOn`, `TestAFilmOnTheWebIsPlayedOnce`, `TestOnlyWhatHasBeenBroadcastIsPassedOver`.

**Cost.** A film that breaks off is fetched and decoded again up to that place, off air, which can take minutes. After a stall, the second or so that the encoder had in hand is lost. A live source that returns with the same pictures and sound is off air for
5 to 10 s more, or two of its segments. Any other is half a second later. The server gets a request or two more at each opening, and each second once the source is over. The record takes up to 24 MB.

**Limits.** The record covers two million frames, and is lost with the process. A playlist that is replaced by one with the very same text is not seen to have changed.

**Later.** With frames halved, a run that began on the other half was not recognised. The pictures that are left out are now recorded too: `TestAPlaylistWhoseFramesAreHalvedRepeatsNothing`.
