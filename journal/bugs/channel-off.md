# channel-off: replacing members lost the recordings of a channel that was off

**Found** by an independent test of the operator's tools. Three replacements each reported success, and the match was then on no member.

**Cause.** Each channel has its own ledger and its own members. `group` went to the channels that the settings file would run, so one that was off kept the old members, and no new one copied its archive.

**Fix.** The member that takes a change of members asks every member which channels it has data of and is not running, and refuses with their names. A rebuilt member may never have had the channel, so its own folder is not enough. The check is in the origin, so the HTTP API has it too. The command now asks the origin which channels it runs, since the file may have been edited since the start. [Other designs](../channels.md#what-is-the-origins-and-what-is-a-channels).

**Cost.** A channel that is kept but never run needs `--without NAME` at each change. A dead member adds up to 2 s to its own replacement.

**Test:** `TestAChangeOfMembersIsRefusedWhileAChannelWithDataIsNotRunning`.
