# passthrough-silent-match: passthrough that began in an advert left the match silent

**Found** by an independent test of the operator's tools, with an advert at 44.1 kHz, in mono, or with no sound.

**Cause.** The first packet fixed the format for good, and a ladder with no sound at first was never listened to again.

**Fix.** Each segment has the format that most of its source's sound has, except that one which has run for three minutes gives way only to another that has. A ladder with no sound is listened to until it has some.
The origin begins a new run at a change of format, whatever the encoder, since an HLS player reads the format only after a discontinuity.
At first every advert's format was followed. A second test found that ffmpeg, on `watch --hls`, then had the wrong pitch, and `watch -o` began a file at each advert.
Keeping the format that had lasted longest was rejected: after an hour's slate, it would silence an hour of the match.

**Tests:** `TestAMatchIsHeardWhateverSoundCameBeforeIt`, `TestASettledFormatOfSoundGivesWayOnlyToAnother`, `TestAnotherFormatOfSoundBeginsARun`.

**Cost.** After a long slate in another format, three minutes are silent, and the export says `no holes`. That is open, as slate-silence: `TestAMatchHasItsSoundAfterALongSlateInAnotherFormat`. An advert in a settled match is silent, as before.
ffmpeg still cannot follow a change on the local playlist (local-pitch, open): the remedy for files, ADTS in each packet, is no use to browsers, which read the same fragments.
Each change gives televisions a discontinuity. An origin of 0.5 marks none.
`watch -o` begins another file at each change. An export stays one file, which Chromium and ffmpeg played through.
