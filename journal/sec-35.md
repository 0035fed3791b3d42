# sec-35: Many that served a little surrounded a viewer

**Showed.** 24 addresses each invited themselves with a large share and served until an honest parent was dropped. Then all kept back one block.

**Cause.** The parent to go was always the one that claimed the least share, and a viewer that had manifests never looked for others.

**Mended.** A watching viewer that wants seven parents or more does not give up the two that have served longest for a better share. One that skips a segment in a mesh with room asks a tracker, and tries more parents.

**Left.** If they outstay those two, the viewer loses about one segment in seven: it finds honest parents after each skip, and drops them again.

**Test.** `TestManyThatServeALittleCannotSurroundAViewer`. Still failing: `TestManyThatServeCannotSurroundAViewerByOutstayingItsParents`.
