# ladder-restart: a restart put a ladder that had just fallen back up

**Found** by an independent test of the servers. It stayed there for 18 s.

**Cause.** A member that starts is given the segments in flight, oldest first. The controller advised the rates of the first that it saw.

**Fix.** It advises nothing until the same rates have lasted for as long as advice takes to show. It also adopts at once a fall that another member advised, or an encoder that turned to it would have been sent back up.

**Cost.** After a restart, a lower `most_kbps` takes 5 s longer to act.

**Test:** `TestAControllerThatStartsJustAfterAFallDoesNotUndoIt`, `TestAFallThatAnotherMemberAdvisedIsNotUndone`.
