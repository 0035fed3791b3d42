# sec-202: a restore brought back a retired relay (partly open)

**Found by** a review of what a restore forgets. **Cause.** A single origin made its list from the old disk, or from the settings, and signed it as the newest.

**Mend.** At each start it first asks the trackers and relays that it knows of for their list. If one has a later version, it redoes what commands had done, adds included. If none answers and the disk is in doubt, it names the relays in a warning.

**Cost.** A server that hangs holds up changes to the list for a second, or for 15 s if the disk is in doubt and no other answers. A relay that is new in the settings at a restore must be added by command.

**Open.** If no honest server remembers, the origin has what it would have had if nobody had been retired, and must then keep its relays. Viewers hold the list too, and could show it as they do the programme. That was not built.
Nothing can help a backup from before a change of key: to its holder, that is another broadcast.

**Tests.** `TestARestoreUndoesNoRetireThatAServerRemembers`; and `TestARestoreUndoesNoRetireThatNoServerRemembers`, which is expected to fail.
