# channel-rebuilt: rebuilding the members lost the recordings of a channel that was off

**Found** by a model of what operators do, while [channel-off](channel-off.md) was mended. A machine that keeps its address needs no command, so nothing could refuse it. Each said that it was well.

**Cause.** Only a running channel copied its archive.

**Fix.** A member copies the archive and the summaries of each channel that is not running, over the link of one that is, and says `catching_up` until it has. One that has the channel's ledger copies only later video, since its own limit may have taken the rest. It copies nothing into a folder that has been deleted, unless a table lists it.

**Cost.** The ledger is not copied. After a majority has been rebuilt, the channel comes back as from a lost disk, and says so.

**Test:** `TestAChannelThatIsOffKeepsItsRecordingsWhileEveryMemberIsRebuilt`.
