# ops-1: the doctor passed set-ups that did not work

**Found by** the independent review of f5c650e.

**How it showed.** It passed a shut UDP port, a relay of another key or with no places, a corrupt key, and six settings that the origin refuses.

**Cause.** Any parent counted as the mesh, a relay was known by its name alone, and only some of the origin's own checks were made.

**Mend.** A tracker passes once a block or a signed notice has come. `/healthz` gives the broadcast's tag. `origin.Check` makes the link and opens the broadcast as a start does, but writes nothing.

**Tests.** `TestAParentWithNothingIsNoSignOfTheOrigin`, `TestRelays`, `TestAnOriginThatCannotStartIsFailed`.
