# channel-archive-survived: a channel whose archive survived its disk went on air under another link

**Found** by an independent test of the operator's tools, with each archive on its own disk, as the manual advises.

**Cause.** Only an empty folder was taken for a lost one, and the archive made it seem to have run.

**Fix.** The archive no longer counts there, so the channel waits for its name.

**Test:** `TestAChannelThatHasLostItsFolderDoesNotBeginAgainByItself`.
