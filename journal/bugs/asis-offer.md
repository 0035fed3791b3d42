# asis-offer: one bad rendition ended the encoder, and one failed reading lost the list

**Found** by an independent review. It was found by reading. Segments of over a minute ended the encoder, and no backup could be found
while the master playlist was down.

**Cause.** The origin refuses a whole offer, and the encoder did not check its own. A failure replaced the last good list.

**Fix and cost:** Both ends use one check, and a rendition that fails it is named in the note, which is cut by bytes. The good list is
kept, and a cancelled reading is not remembered. It costs nothing.

**Tests:** `TestWhatCannotBeSharedIsNamed`, `TestANoteIsCutToWhatAnOriginTakes`, `TestABackupIsFoundWhileTheMasterPlaylistCannotBeRead`.
