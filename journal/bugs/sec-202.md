# sec-202: a restore brought back a retired relay

**Superseded** by [What a restore may assume](../what-a-restore-may-assume.md).

**Found by** a review of what a restore forgets. **Cause.** A single origin made its list from the old disk, or from the settings, and signed it as the newest.

**Mend.** At each start it first asks the trackers and relays that it knows of for their list. If one has a later version, it redoes what commands had done, adds included.

Viewers now show the origin their list too, as they do the programme, so a retired relay that is the only server cannot hide its retirement. Anyone can be a viewer, and can pick which of the forgotten lists to show.
Once the origin has settled on a list, a viewer's therefore only strikes relays out. It can add one only in the first seconds, and only if no server has answered ([sec-221](sec-221.md)).

**Cost.** A server that hangs holds up changes to the list for a second, or for 15 s if the disk is in doubt and no other answers. A relay that is new in the settings at a restore must be added by command.
A viewer that comes back to the origin sends it the list, unless that has only ever named members. Sending it always was tried first, and the extra bytes cost a viewer the base in one simulated crowd on poor uplinks. Until the first does, a relay on the old disk is served.

**What no origin can know.** Take two histories with the same backup, in only one of which relay R is retired afterwards. Lose the disk, and let no honest node that heard of the retirement speak to the origin.
R shows the backup's list in both, as an honest relay would. The origin then has the same disk, settings and messages in both. In one it must serve R, whose viewers have no other source, so it serves R in the other.
To drop only a relay that says nothing would pass the test below, and stop nobody, since R can always speak. With a blank disk, viewers who are first sent the origin's new list have also forgotten.
A group has this gap only if all its disks are lost or restored at once. It then asks its servers, but not its viewers ([sec-220](sec-220.md)).

**Tests.** `TestARestoreUndoesNoRetireThatAServerRemembers`, `TestARestoreUndoesNoRetireThatAViewerRemembers`, `TestAViewerCannotReplayAListToChangeTheRelays`; and `TestARestoreUndoesNoRetireThatNoServerRemembers`, which has no viewer either, and is expected to fail.
