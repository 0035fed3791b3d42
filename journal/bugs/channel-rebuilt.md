# channel-rebuilt: rebuilding the members lost the recordings of a channel that was off

**Found** by a model of what operators do, while [channel-off](channel-off.md) was mended. A machine that keeps its address needs no command, so nothing could refuse it. Each said that it was well.

**Cause.** Only a running channel copied its archive.

**Fix.** A member copies the archive and the summaries of each channel that is not running, over the link of one that is, and says `catching_up` until it has. One that has the channel's ledger copies only later video, since its own limit may have taken the rest. It copies nothing into a folder that has been deleted, unless a table lists it.

**The ledger** was at first not copied, so after a majority had been rebuilt, the channel came back as from a lost disk. A member whose disk of it is blank or a copy
now [catches up while it is closed](../../internal/ledger/closed.go), by the rule of any start: every member must answer, and most must have the disks that they had.
It is marked as fetched, so that the member's settings are not taken for edits that came after its decisions.
Running the ledgers of such channels was not chosen, since their settings may have gone.

**Cost.** Each start asks the other members once more. If most disks are rebuilt together, or while a member is away, the channel is in doubt, as a running one would be.

**Tests:** `TestAChannelThatIsOffKeepsItsRecordingsWhileEveryMemberIsRebuilt`, `TestAClosedLogOutlivesEachDiskInTurnButNotMostAtOnce`.
