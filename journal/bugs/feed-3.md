# feed-3: One silent connection held the listener

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** the independent review of f5c650e.

**Showed.** A scanner, or a sender whose line died as it connected, kept OBS out for ever.

**Cause.** ffmpeg takes one caller, and nothing watched it until the first picture.

**Mended.** A caller that sends nothing for 6 s is hung up on. One that trickles bytes has the 30 s for a first picture that a source which is called has.

Those 30 s must not run while nobody calls, or the listener would now and then be restarted under the real sender. On SRT ffmpeg says that it has a caller, if it is told to be verbose. On TCP it says nothing, but lets go of its port, so
the encoder tries once a second whether that is free.

**Tests.** `TestSilentCallerDoesNotHoldTheListenerForEver`, `TestACallerThatTricklesDoesNotHoldTheListener`, `TestOnlyACallerStartsTheWaitForAPicture`.

**Limit.** ffmpeg still takes one caller at a time, so one that calls again at once can win the port again. Since [sec-1](sec-1.md) it must be one that could as well broadcast.
