# passthrough-silent-match: passthrough that began in an advert left the match silent

**Found** by an independent test of the operator's tools, with an advert at 44.1 kHz, in mono, or with no sound.

**Cause.** The first packet fixed the format for good, and a ladder with no sound at first was never listened to again.

**Fix.** Each segment has the format that most of its source's sound has. A ladder with no sound is listened to until it has some.
The origin begins a new run at a change of format, whatever the encoder, since an HLS player reads the format only after a discontinuity.
Keeping the format that had lasted longest was rejected: after an hour's slate, it would silence an hour of the match.

**Tests:** `TestAMatchIsHeardWhateverSoundCameBeforeIt`, `TestAnotherFormatOfSoundBeginsARun`.

**Cost.** An advert in another format, which was silent, is now heard, and gives televisions two discontinuities. An origin of 0.5 marks none.
`watch -o` begins another file at each change. An export stays one file, which Chromium and ffmpeg played through.
