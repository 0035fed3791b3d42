# feed-11: `encode --loop` loses the start of some transport streams

**How it showed.** A browser test failed on a busy machine, because its broadcast of a looped `.ts` of 3 s had ended with "the feed has sound but no pictures". Release 0.1
stops on such a file too.

**Cause.** When ffmpeg 5.1 goes back to the start of some `.ts` files, it seems to land after the first key picture. Alone, it gave no more pictures from a file that had
only that one, and lost about a second each time round from one that had a key picture each second. The same film as `.mp4` loops well.

**Tried.** ffmpeg's `-seek_timestamp 1`, which did not cure it. Opening the file afresh each time round was not tried.

**Still open.** `TestATransportStreamWithOneKeyPictureCanBeLooped`.
