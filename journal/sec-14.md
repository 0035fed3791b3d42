# sec-14: One machine's decoys kept newcomers dark

**Showed.** 1,000 addresses that passed on manifests, said that the mesh was full and named each other left newcomers under a third of their pictures.

**Cause.** The tracker drew contacts by address, and a parent that only advertised kept a viewer from being stranded.

**Mended.** The tracker gives each source one chance. It still draws by address for a viewer whose own source has over 16 visitors, or a carrier's NAT would swamp the few outside it.
A viewer that has been sent no block for 3 s, while a base is late, is *dry*: it tells a tracker that it is stranded, and on the answer, unless it is well short of parents, leaves every parent that has delivered nothing,
and forgets whom they named. A parent that has not even advertised a block has no vote beside one that has sent it. A queued viewer asks for one block while no parent has sent it any. After its first seconds, a viewer tries last those who are named by a parent that has delivered nothing.

**Cost.** A queued viewer that shares nothing now takes a block every few seconds.

**Left.** Decoys that each send a block are believed, and can queue a viewer in a crowd: [sec-39](sec-39.md). And a viewer in a crowd whose one honest parent has itself been misled
waits longer than 10 s: the second test below fails so with `LAYERMESH_SEED=12`, of 16 seeds tried.

**Test.** `TestOneMachinesDecoysCannotKeepNewcomersFromThePicture`, `TestANewcomerAmongDecoysHasAPictureWithinTenSeconds`, `TestOneMachinesAddressesAreNamedNoMoreThanAViewerIs`.
