# feed-9: A false warning at each return of the feed

**Found by** the independent review of f5c650e.

**Showed.** Whenever the feed came back, the encoder warned that segments were not reaching viewers. And once, over RTMP, picture and sound parted after 2³¹ ms.

**Cause.** The origin asks for the first request after a silence to be sent again, in case it was held up, and the encoder took that for a failure.
The second showed only at 48 kHz, and so was most likely [feed-1](feed-1.md): a tone was lost in two live runs of two at that rate, and in neither at 44.1.

**Mended.** One such refusal of a segment is routine, and only a second draws the warning. The same live runs now keep the tone with its picture.

**Tests.** `TestAFeedThatReturnsDrawsNoWarning`. `TestSoundStaysInStepPastTheSignOfRTMPsClock` guards the second, but from a file, with which it never failed.
