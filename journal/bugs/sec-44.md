# sec-44: ffmpeg's rarer options showed in `ps`

**Found by** a model's independent test of the last mend to [sec-18](sec-18.md).

**How it showed.** With `--allow-any-sender`, the value of `-rtmp_conn` stayed in the encoder's own command line, three times of three. That of `-rtmp_playpath` was blanked.
An option that does not fit the input stayed in ffmpeg's: `-headers` with an SRT address, and `-rtmp_playpath` with `--listen`.

**Cause.** The encoder blanked only the options in a list. And it kept options from ffmpeg's command line only for a source that it calls, or if they are SRT's own.

**Mend.** The encoder blanks all that follows `--`. An option that would stay on ffmpeg's command line, for an input on the network, is refused if ffmpeg's own help says
that it takes text, unless it is known to be no secret.

**Tests.** `TestTheValueOfARarerOptionIsHiddenToo`, `TestAnOptionThatCannotBeHiddenIsRefusedIfItMayHoldASecret`.

**Cost.** Such an option must be in the address, or for SRTP's keys in an SDP file. The options of a file or a device are still given to ffmpeg in the open.
