# channel-lost: a channel whose folder was lost went on air by itself

**Found** by an independent test of the operator's tools. It drew a new broadcast with no programme, and sent whatever its encoder did. So did one that was missing from a restored backup.

**Cause.** A channel with no `current` was taken to be new. The key and tokens were in the parent folder, so nothing stopped it.

**Fix.** The data folder lists each channel's broadcast in `channels.known`. One that is listed there and has an empty folder does not run, and says what to do. If that file is a copy, or the whole disk was lost, every table with an empty folder is listed as unknown. Resuming the broadcast by itself was not chosen, since a disk that has only failed to mount would then have had a rival.

**Cost.** A channel that is added in the same restart as a move needs `--new`, or its line deleted. A backup from 0.5 has no such file.

**Test:** `TestAChannelThatHasLostItsFolderDoesNotBeginAgainByItself`.
