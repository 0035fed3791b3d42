# archive-16: an export from a blank member ended with `EOF`

**Found by:** the audit.

**Cause:** The command opened a connection for each segment, and the guard of an admin port that other machines can reach turned it away.

**Fix:** It keeps its connection, and waits up to 10 s for a member that does not answer. After that, it names the hole.

**Test:** `TestAnExportIsNotTurnedAwayByTheAdminPortsGuard`.
