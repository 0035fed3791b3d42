# sec-35: Many that served a little surrounded a viewer

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Showed.** 24 addresses each invited themselves with a large share and served until an honest parent was dropped. Then all kept back one block.

**Cause.** The parent to go was always the one that claimed the least share, and a viewer that had manifests looked for others only after a skip. It then dropped them again.

**Mended.** A watching viewer that wants seven parents or more keeps two whatever others promise. In a mesh with room, one that cannot get a late block of the base asks a tracker before it is due (`fetch/withheld.go`).
A parent that the tracker names has the next turn at that block. If it sends it, it is one of the two, which are otherwise those that have served longest.

**Cost.** If a block is late for everyone, the audience asks the trackers three seconds before it would have on skipping, and though it may not skip.
In a tight mesh, or on a narrow download, a viewer still does not look.

**Test.** `TestManyThatServeALittleCannotSurroundAViewer`, `TestManyThatServeCannotSurroundAViewerByOutstayingItsParents`. They hide one block or most, refuse it, or sit on it.
