# feed-100: encode waited for ever on its standard input

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** an independent model, on the real programs.

**How it showed.** `cat match.ts | layermesh encode /dev/stdin` gave no picture, and said nothing. So did `/dev/fd/0`, and `pipe:0` with `--allow-any-sender`.

**Cause.** ffmpeg opened its own standard input, which is a pipe from the encoder that nothing was written to.

**Mend.** Those names are refused at the start, in a line that says what works: a file, a named pipe, or the shell's `<(COMMAND)`.

**Test.** `TestTheStandardInputIsRefusedAndNotWaitedFor`.

**Cost.** `encode /dev/stdin <match.ts` worked for a transport stream, which the encoder reads by itself. That file must now be named.

**Limit.** Only the names are known. A symbolic link to `/dev/stdin` is not recognised, and so is not refused.
