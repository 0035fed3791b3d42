# screen-50: after one frozen download of the player, a broken one never went on where it stopped

**Found by** a model's independent test of the mend to [screen-32](screen-32.md).

**How it showed.** The first request froze, and the line then broke after each third of the file. The page never had a picture.

**Cause.** It went on passing over the browser's cache for good, and so began each try from nothing.

**Mend.** It does so only until the host has answered. **Test.** `TestADownloadThatOnceFrozeStillGoesOnWhereItStopped`.
