# feed-13: a healthy playlist was broadcast in scraps (partly open)

**Found by** an independent tester of the encoder and the players.

**How it showed.** Of a live HLS source with segments of 6 s, half was lost, and the rest kept jumping back. A film on the web, or a file named with `file:` or `concat:`, went by in seconds.

**Cause.** Only a plain file was played in real time. A playlist's segment came in a rush, which overflowed the backlog. The wait for the next passed for a stall, and ffmpeg began again three segments back.

**Mend.** All of those are played in real time. A playlist or film on the web is known by the ending of its address, or by `-f hls` or `-f dash`, and may be silent for 30 s.

**Test.** `TestWhatComesInARushIsPlayedInRealTime`.

**Cost, and what is open.** Such a source stays behind by as long as it has stalled. Once it has ended, or been silent for 30 s, it is opened again, and repeats its last three segments, or the whole film.
ffmpeg counts each run's times from 0, so the encoder cannot tell what it has had. To keep the source's own times would tell it, unless the source had restarted; that has not been tried. `TestAPlaylistThatIsOpenedAgainRepeatsNothing` is expected to fail.
