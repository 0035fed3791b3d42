# resting-stale: two ways to lose a resting channel by replacing every member's disk

**Found** by an independent test of the resting channels. **Both are open.** In each, every member says 200, and the match ends on no disk.

| what the operator does | cause, from reading | test |
| --- | --- | --- |
| Renames a channel, removes it, and rebuilds from the secrets with its old name. | `folder.Learn` does nothing if the broadcast is here under another name. | `TestARenamedChannelOutlivesRebuildsFromSecretsWithItsOldName` |
| Restores backups whose settings have a channel off, while the others run it. | `resting.hasNone` is false for a stale ledger, so the member does not wait. | `TestALaterMatchOutlivesRestoresThatTurnItsChannelOff` |

**To avoid them,** export the secrets again after a renaming, and give a restored member the present settings.

**No mend was tried.** The first must choose between two names for one broadcast. The second must tell a stale ledger from that of a channel which is being turned off, member by member.
