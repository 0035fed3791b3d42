# new-23: liars can surround a viewer in a tight mesh (open)

**Found by** a review of the documents, which admitted it with no test. The other attacks of that list are defended: see [sec-35](sec-35.md) for a mesh with room, and [sec-40](sec-40.md) for manifests.

**Showed.** At a cover of 1.4, 24 addresses outstay a viewer's honest parents, and then all hide one block of each base. The viewer has no picture for as long as they go on. If they only sit on the block, it loses six segments.
To call a roomy mesh tight gained them nothing in the same test.

**Cause.** In a tight mesh a late block is usual, and handshakes are dear, so a viewer that goes without asks a tracker for other parents only if the mesh has room.

| tried | the surrounded viewer | honest tight meshes, simulated |
| --- | --- | --- |
| It looks for other parents as it would with room. | loses nothing | Four runs fail. At a delay of 2 s, one has 83% of the base on time, where 93% is wanted. |
| It looks once it has had no picture for a whole delay. | loses nine segments | The tests of tight and crowded meshes pass. The others were not run. |

Neither was kept. The first costs honest audiences the base, and the second only bounds the harm.

**Test.** `TestManyCannotSurroundAViewerInATightMesh` is expected to fail.
