# sec-44: ffmpeg's rarer options show in `ps` (open)

**Found by** an independent tester of the last mend to [sec-18](sec-18.md).

**How it showed.** With `--allow-any-sender`, the value of `-rtmp_conn` stayed in the encoder's own command line, three times of three. That of `-rtmp_playpath` was blanked.
An option that does not fit the input stayed in ffmpeg's: `-headers` with an SRT address, and `-rtmp_playpath` with `--listen`.

**Cause.** The encoder blanks only the options in a list. And it keeps options from ffmpeg's command line only for a source that it calls, or if they are SRT's own.

**Test.** `TestTheValueOfARarerOptionIsHiddenToo` is expected to fail. It covers only the first case.
