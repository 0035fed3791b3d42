# feed-17: a long still in a file ended the broadcast

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the clients.

**How it showed.** A file had no new picture for 100 s, while its sound went on. `encode` stopped, saying that the feed had sound but no pictures.
The test for it showed two more: a file's first picture was cut short with its sound, and so was its last, unless the file was looped.

**Cause.** Frames were made only when the next picture came, and only 87 s of sound may wait for that. The other two rules were meant for live feeds.

**Mend.** Once so much sound waits, the last picture is repeated. A file keeps its first picture and its last for as long as they stand.

**Test.** `TestAFileIsPlayedWholeHoweverLongItsStills`.

**Slides.** A model's independent test of this mend found that a show of 20 s slides lost one and showed another 13 s late, since ffmpeg gives up a picture only when it has read about five more.
And one that claimed a picture every 30 s was refused. Now 23 minutes of sound may wait, which costs up to 256 MB, and so slow a rate is taken for one a second: `TestSlidesAreShownInTheirTurn`.

**Slower slides.** That only moved the limit, to slides of about four minutes. And one coded picture with over 23 minutes of sound was refused, since ffmpeg gave it up only at the end.
Now, once so much sound waits, a second ffmpeg is run just as the first, and only its pictures are kept (`feed/scout.go`). They are matched by their count, so no jump in the file's times can part the two.

**Tests.** `TestSlidesAreShownInTheirTurnHoweverSlow`, `TestOneCodedPictureMayHaveAnyAmountOfSound`.

**Cost.** Such a file is decoded twice. If its slow slides come after a long film, the last picture stands until the second ffmpeg has got through that. Only the first [part](feed-18.md) of a file has one.
