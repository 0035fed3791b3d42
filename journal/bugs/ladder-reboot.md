# ladder-reboot: an encoder that started with a rebooted origin never followed the ladder

**Found** by an independent test of the servers. It kept to rates over `most_kbps`.

**Cause.** It took a first answer with no advice for a ladder that the settings fix. An origin that has just started has none yet.

**Fix.** The origin's description says whether it advises.

**Test:** `TestWhichLadderAnEncoderTakes`.
