# feed-17: a long still in a file ended the broadcast (partly open)

**Found by** an independent tester of the clients.

**How it showed.** A file had no new picture for 100 s, while its sound went on. `encode` stopped, saying that the feed had sound but no pictures.
The test for it showed two more: a file's first picture was cut short with its sound, and so was its last, unless the file was looped.

**Cause.** Frames were made only when the next picture came, and only 87 s of sound may wait for that. The other two rules were meant for live feeds.

**Mend.** Once so much sound waits, the last picture is repeated. A file keeps its first picture and its last for as long as they stand.

**Test.** `TestAFileIsPlayedWholeHoweverLongItsStills`.

**Slides.** An independent tester of this mend found that a show of 20 s slides lost one and showed another 13 s late, since ffmpeg gives up a picture only when it has read about five more.
And one that claimed a picture every 30 s was refused. Now 23 minutes of sound may wait, which costs up to 256 MB, and so slow a rate is taken for one a second: `TestSlidesAreShownInTheirTurn`.

**Open.** That only moves the limit, to slides of about four minutes: `TestSlidesAreShownInTheirTurnHoweverSlow` is expected to fail. A second ffmpeg for the sound would remove it, but the two
could not be kept together through a jump in the file's times.
