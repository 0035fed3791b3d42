# channel-bad-disk: one bad archive, of a channel that was off, made every member unwell

**Found** by an independent test of the first fixes. The same test found that a removed channel was not copied if `archive_gb` was 0 at the top.

**Cause.** Any error of the copy counted as something to wait for. A channel with no table was given the limit at the top.

**Fix.** A member waits only for another that is away, or for room on a new disk. Other errors are logged, and tried again each minute. Only a table's limit applies.

**Test:** `TestARestingChannelsBadDiskMakesNoOtherUnwell`, `TestARemovedChannelIsCopiedThoughTheOthersKeepNoArchive`.
