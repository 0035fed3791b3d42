# feed-214: a recording had more pictures than watch reported, after a failed write

**Found by** an independent test of the clients.

**Cause.** Part of the fragment stayed in the file.

**Mend.** The file is cut back to the last whole one.

**Test.** `TestARecordingHasNothingOfAFragmentThatFailed`.
