# ops-80: `doctor` passed a disk that was too small for the broadcast

**Found by** a model's independent test of the operator's tools.

**How it showed.** An encoder chose 50 Mbps, and `doctor` passed a disk of 620 MB. That was full at segment 105, and stayed so.

**Cause.** It went by the settings' ladder, or else by 4 Mbps, and not by the one that was saved.

**Mend.** It goes by the saved ladder, allows for the segments that are kept whatever `history_s` is, and does not ask again for those that are there. Before a first segment it can still only assume 4 Mbps.

**Tests.** `TestTheDiskIsSizedForTheLadderThatTheEncoderChose`, `TestAnUploadUnderTheSavedLadderIsRefused`.
