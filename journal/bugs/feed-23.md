# feed-23: a playlist of MP4 segments lost much of its sound

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the mends to [feed-20](feed-20.md) and its neighbours. It is older than those.

**How it showed.** Of a healthy live HLS source with MP4 segments of 6 s, 12 beeps in 40 were heard. With segments of 2 s there was a short hole in each. Nothing was logged.

**Cause.** ffmpeg reads all the pictures of such a segment before any of its sound, and pictures waited only 1.75 s for theirs.

**Mend.** Once a playlist's sound has come too late, its pictures wait that much longer. The next segment is then decoded while the last frames of this one play. The same run had 36 beeps, and every picture.

**Test.** `TestAPlaylistOfMP4FragmentsKeepsItsSound`.

**Cost.** Such a source keeps a segment of raw pictures in memory, and up to 120 more: by reckoning, about 1 GB for 6 s of 1080p at 30 a second. If its sound stops, the pictures wait that much longer, once.

**Later.** The lag was learnt only by losing sound, so the first segment began in silence, and a playlist on disk or with segments of over 12 s was not mended. Now the encoder reads the playlist
at its first picture. If the segments are of MP4, with no others for the sound, pictures wait for as long as it says that one may be: `TestAPlaylistOfMP4FragmentsHasSoundFromItsStart`.
That costs a round trip or two at each opening, and such a playlist with an empty sound track holds a segment of pictures too. The lag is still learnt if the playlist cannot be read, or does not explain it.

A film on the web now has its lag learnt too, since ffmpeg puts its fragments in order only if it can seek. With fragments of 4 s, 2 s of each was silent, and now only of the first:
`TestAFilmOfMP4FragmentsHasSoundAfterItsFirst`. The cost in memory is as for a playlist.

**Open.** A film does not say how long its fragments are, so the first still begins in silence: `TestAFilmOfMP4FragmentsHasSoundThoughItsServerCannotSeek` is expected to fail. So does any that is much longer than those before,
and each if the address has no film's ending. Until the first sound comes, a long fragment looks just like a live feed with an empty track, and to wait for the one would put the other that far behind.
Nor do pictures wait for a film's fragment of over 12 s, or a playlist's that would also take over 2 GB. An ffmpeg in front that only puts packets in order would hold little, but it would judge their times, as in [feed-10](feed-10.md).
