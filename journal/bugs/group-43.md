# group-43: A retired machine stopped a single origin that had lost its disk

**Found** by an independent test of match days, on real processes.

**Cause.** The origin took the old log for that of a group into which it had grown.

**Fix.** A log of another lineage counts only if its holder is running, or is a member of it while the origin has yet to sign anything new.

**Test:** `TestARetiredMemberDoesNotStopAnOriginThatHasLostItsDisk`.
