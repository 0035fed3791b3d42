# feed-3: One silent connection held the listener

**Showed.** A scanner, or a sender whose line died as it connected, kept OBS out for ever.

**Cause.** ffmpeg takes one caller, and nothing watched it until the first picture.

**Mended.** A caller that sends nothing for 6 s is hung up on. One that trickles bytes can still hold the port, but since [sec-1](sec-1.md) it must be one that could as well broadcast.

**Tests.** `TestSilentCallerDoesNotHoldTheListenerForEver`; and, failing, `TestACallerThatTricklesDoesNotHoldTheListener`.
No cure for that was tried: ffmpeg does not say when it has been called, and restarting it blindly would now and then hang up on the real sender.
