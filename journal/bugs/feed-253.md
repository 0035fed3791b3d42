# feed-253: a live feed on the same machine did not outlive its decoder or its packager

**Found by** an independent test of the feed.

**Cause.** Only a source on the network, a device or a named pipe was opened again. Any other waited for ever on a hung decoder, and a playlist on disk ended the encoder when it ended.

**Fix.** A live playlist is treated alike wherever it is. A pattern, a looped file and the standard input get a new decoder after 10 s.

**Test.** `TestALiveFeedOnThisMachineOutlivesItsDecoder`, `TestALivePlaylistOnDiskOutlivesARestartOfItsPackager`.
