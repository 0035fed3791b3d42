# summary-8: `saved_bytes_total` fell after a power cut or a full disk

**Found** by reading, as new-6, and by an independent test of the operator's tools.

**Cause.** Its file was not synced, and a write that failed was counted as made.

**Fix.** The file is synced, and the counter shows only what a save has taken.

**Tests:** `TestAPowerCutDoesNotLowerTheTotalThatWasStored`, `TestATotalThatCouldNotBeStoredIsNotShown`.

**Cost.** The counter stands still while the disk fails, and moves in larger steps on a slow one.
