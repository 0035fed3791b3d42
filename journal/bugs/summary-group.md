# summary-group: in a group, an earlier broadcast's last match was said to be from a restored folder

**Found** by reading. **Cause.** No one member's ledger vouches for a group's broadcast, and the summary gave the reason that a single origin would have.

**Fix.** It gives only the true one, that it is from one member's disk.

**Test:** `TestAGroupsEarlierBroadcastIsNotSaidToHaveBeenRestored`.
