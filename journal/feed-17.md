# feed-17: a long still in a file ended the broadcast

**Found by** an independent tester of the clients.

**How it showed.** A file had no new picture for 100 s, while its sound went on. `encode` stopped, saying that the feed had sound but no pictures.
The test for it showed two more: a file's first picture was cut short with its sound, and so was its last, unless the file was looped.

**Cause.** Frames were made only when the next picture came, and only 87 s of sound may wait for that. The other two rules were meant for live feeds.

**Mend.** Once so much sound waits, the last picture is repeated. A file keeps its first picture and its last for as long as they stand.

**Test.** `TestAFileIsPlayedWholeHoweverLongItsStills`.

**Limit.** ffmpeg gives up a picture only when it has read a few more. So all but the last 87 s of such a still may show a picture from just before it, and in a show of slow slides that is an earlier slide.
A file's first picture may stand for about four minutes, which is all the sound that ffmpeg will hold for it ([feed-16](feed-16.md)).
