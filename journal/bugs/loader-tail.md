# loader-tail: viewers bought twice the tail

**Found** by the race against p2p-media-loader: the CDN's share for viewers had risen from 1.8% to 4.6%.

**Cause.** A range was of whole blocks. The new lock made the tail 16 kB where a file ends in its sound, and that lay in two blocks or three.

**Mend.** Where the mesh has brought the block that the tail begins in, or is to, the range begins at the tail. Before the file is handed over, the CDN's part of that block is compared with the mesh's.
If the block does not come, the rest of it is bought, and the two parts are checked as one. The share is now 2.4%, of which 2.2 is the tail and the rest is a record's rounding.

**What failed.** The origin first moved the start of the last slice, so that a block ended at the tail. Blocks are evened out, so each move changed their length, and one slice could end up with two slices' bytes.
Moving it by under a block (f0e6db5e) found a place in 5 to 100% of files, by their rate and tail. Not evening out the last slice would always do, but members of two releases would then sign one segment in two ways.

**Tests.** `TestOnlyTheTailIsBoughtOfAFileThatTheMeshBrings`, `TestTheRestOfTheTailsFirstBlockIsBoughtIfTheMeshFailsToBringIt`, `TestADifferenceInOneTailEndsEveryWaitOnce`, `TestADifferenceInTheTailShowsBeforeTheOtherBlocksCome`.

**Cost.** The mesh carries one more block of each file. A difference in that part of the tail shows once the mesh has brought that block, and not when the range ends. At first it showed only when every block had come, as a reading of the code found.
