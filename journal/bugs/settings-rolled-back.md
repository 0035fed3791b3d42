# settings-rolled-back: settings that were rolled back with mv were ignored for good

**Found** by an independent test of the first fixes. A mistyped CDN, a relay and a rollout of 100 all stayed.

**Cause.** A file older than the one that had been noted counted for nothing, in either direction.

**Fix.** It counts if every member's settings agree, and it neither raises the rollout nor brings back a server. Those two have commands. Letting a later `touch` make it count was not chosen, since any unrelated edit would then have turned the mesh on.

**Test:** `TestAFileThatIsPutBackChangesOnlyWhatIsSafeToChange`.
