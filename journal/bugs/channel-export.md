# channel-export: a channel's export could fill the disk on which the others record

**Found** by an independent test of the operator's tools. That channel had a disk of its own.

**Cause.** Room was kept only on the disks of the channel that was being exported.

**Fix.** It is kept on every channel's.

**Test:** `TestAChannelsExportLeavesRoomForTheOthers`.
