# orders-stale-members: a blank member whose `members` had all been replaced caught up for ever

**Found** by the audit's `replacements`. The plan was then changed to avoid the case, which was listed as a limit.

**Cause.** So that a retired machine's old log cannot refill lost disks, a member heeded only the logs of those whom its settings or its own log named.

**Fix.** If none of those has a log, it heeds a group whose leader counts it as a member and has a majority running. A retired machine never leads.

**Cost.** None found. A member whose settings are stale still cannot found a log after every disk is lost, so the manual keeps its step.

**Tests:** `TestABlankMemberCatchesUpThoughAllThatItsSettingsNameHaveBeenReplaced`, and the audit's `replacements`, which has the case again.
