# feed-8: A killed encoder's ffmpeg kept the port

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** the independent review of f5c650e.

**Showed.** The next encoder could not listen.

**Cause.** An ffmpeg that waits for a sender touches none of its pipes, so never sees them close.

**Mended.** Linux is asked to kill it when its parent dies. Other systems have no such call, and there it still stays until a sender calls.

**Tests.** `TestAKilledEncoderLeavesNoFFmpegOnItsPort`.
