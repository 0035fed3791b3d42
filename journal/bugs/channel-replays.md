# channel-replays: replays took a sixth of the upload for each channel

**Found** by an independent test of the servers. Three channels' took half of it.

**Cause.** Each channel had a limit of its own, made from the whole upload.

**Fix.** Each has its part of one sixth, and borrows from a limit that all are charged to. One limit alone would have let a channel's viewers take all of another's.

**Test:** `TestChannelsShareOneUploadForReplays`.
