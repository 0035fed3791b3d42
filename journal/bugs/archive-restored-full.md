# archive-restored-full: after a restore, a full archive with no matches recorded nothing, for good

**Found** by an independent test of the operator's tools. Each new segment was deleted as soon as it was archived. Moving the folder to another disk did the same.

**Cause.** All that came before a restore was kept as if it had a title, in case the programme had been lost. So it outranked all later untitled video.

**Fix.** That rule is gone. Since 0.5 each manifest names its match, so a forgotten one is found, and kept, without it.

**Cost.** A match of 0.4 whose ledger and catalogue are both lost now goes as untitled video does.

**Test:** `TestARestoreMakesNoUntitledVideoTitled`.
