# sec-14: One machine's decoys kept newcomers dark

**Found by** the independent review of f5c650e.

**Showed.** 1,000 addresses that passed on manifests, said that the mesh was full and named each other left newcomers under a third of their pictures.

**Cause.** The tracker drew contacts by address, and a parent that only advertised kept a viewer from being stranded.

**Mended.** The tracker gives each source one chance. It still draws by address for a viewer whose own source has over 16 visitors, or a carrier's NAT would swamp the few outside it.
A viewer that has been sent no block for 3 s, while a base is late, is *dry*: it tells a tracker that it is stranded, and on the answer, unless it is well short of parents, leaves every parent that has delivered nothing,
and forgets whom they named. A parent that has not even advertised a block has no vote beside one that has sent it. A queued viewer asks for one block while no parent has sent it any, and is dry even beside one that serves, if three others have never advertised a block. After its first seconds, a viewer tries last those who are named by a parent that has delivered nothing.

Two other kinds of decoy then left newcomers behind the same NAT a tenth of their pictures. Those that say they are queued did not count as parents, so a viewer with every place taken
seemed well short; now it also begins afresh if it has more than 16. Those that send one block each kept it from being dry; now it is dry too after half a delay of skips in a mesh that
is said to have room, and then tries last whomever any parent names.

The first mend also made a viewer dry at the moment that it was let in, so that it left honest parents that it had asked for nothing ([K26](K26.md)). The 3 s now start then.

**Cost.** A queued viewer that shares nothing now takes a block every few seconds.

Decoys that each send a block and say that the mesh is full are [sec-39](sec-39.md).

**Test.** `TestOneMachinesDecoysCannotKeepNewcomersFromThePicture`, `TestANewcomerAmongDecoysHasAPictureWithinTenSeconds`, `TestOneMachinesAddressesAreNamedNoMoreThanAViewerIs`,
`TestAQueuedViewerLooksFurtherIfOnlyOneOfItsParentsHasAnyVideo`, `TestDecoysThatSayTheyAreQueuedCannotHoldEveryPlace`, `TestDecoysThatEachSendOneBlockCannotKeepNewcomersDark`.
