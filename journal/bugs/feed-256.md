# feed-256: ordinary sources were refused, silent or miscoloured

**Found by** an independent test of the feed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An SRT sender with a latency of 7 s was turned away. | It had 6 s to send something. | The agreed latency is added. | `TestAnSRTSenderMayAskForALongLatency` |
| ffmpeg's `.m2ts` with AAC was silent. | That track has a private type. | A disc's sound is known by its PID. | `TestSoundIsFoundInADiscsStreamAndBesideARadioService` |
| `--sound-track` was refused if a radio service came first. | It was looked for there. | A service with no pictures is passed over, if there are others. | The same |
| Of two television services, either could be taken. | The first table to come won. | The first that is listed does. | `TestTheFirstListedOfTwoServicesIsTaken` |
| A playlist on disk called `Match #1` did not play. | Its segments' names were read as URLs. | They are tried as files first. | `TestAPlaylistOnDiskMayHaveAnyName` |
| A comment made live DASH a film, or a film live. | The first kilobyte was searched for a word. | The manifest is parsed. | `TestAManifestIsKnownByItsRoot` |
| A film in DASH lost periods, took its first quality, checked no certificate of another server, and found nothing in another folder. | ffmpeg read it, through a port that knew only one folder. | It is followed as live DASH is. With one file for each track, ffmpeg is given those files. | `TestAFilmInDASHIsPlayedAtItsBest` |
| Passthrough played a finished list in spite of `--live`. | It was not told. | It is. | `TestAFinishedLadderIsWaitedOnIfItIsSaidToBeLive` |
| BT.601 was shown as BT.709 if only the container declared it. | The default for undeclared colours overrode the container. | A file is probed first. A stream that cannot be read twice still needs `-colorspace`. | `TestColoursThatOnlyTheContainerDeclaresAreBelieved` |
