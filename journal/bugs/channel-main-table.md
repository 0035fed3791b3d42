# channel-main-table: removing the main channel's table published its link, and deleted its video

**Found** by an independent test of the operator's tools. It ran on with the settings at the top, without its `unlisted` and with a smaller `archive_gb`. The manual's `rm current` removed a main channel that had no table.

**Cause.** That it was to run was inferred from the file `current`, which cannot tell a broadcast from before the tables from one whose table has gone.

**Fix.** The origin records the main channel's table in `main.channel` at each start, and `group export` passes that on. Beside other tables, one that has gone stops the channel. With no table left, the origin refuses to start unless the settings at the top say the same.

**Cost.** A folder of 0.5 has no record until its first start, and is the same whether or not it had a table, so one that is removed in that very restart is not noticed. Release 0.5 cannot import secrets that have the record.

**Test:** `TestTheMainChannelDoesNotRunOnOtherSettingsOnceItsTableHasGone`, `TestARebuiltMemberKnowsThatTheMainChannelsTableHasGone`, `TestAMainChannelWithNoTableCanBeginAnotherBroadcast`.
