# feed-4: An ffmpeg that hung was never replaced

**Found by** the independent review of f5c650e.

**Showed.** The broadcast stayed off air, and the encoder never exited.

**Cause.** Nothing watched the workers.

**Mended.** If none takes a frame or gives a fragment for 10 s, while there is a frame to take, all are killed and others started (`encode/watchdog.go`). One that cannot be killed is not waited for. A preview stops with an error.

**Tests.** `TestEncoderOutlivesAnFFmpegThatHangs`.
