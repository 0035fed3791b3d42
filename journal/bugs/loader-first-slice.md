# loader-first-slice: each new file held back its own upper slices

**Found** while counting a viewer's messages: a loader made two standing requests a second, and they brought under three blocks.

**Cause.** A viewer with little of the base in hand asks for fewer layers, and takes back its standing requests for the rest.
Of a new file of 2 s, at a delay of 3 s, too little is always in hand. So that happened with every file.

**Fix.** In a sliced stream the first slice holds nothing back, since the CDN has whatever is missed. Standing requests then brought 4.7 blocks a second for 2.7,
and the CDN's share fell from 0.25 to 0.20, with 250 simulated viewers on one seed. No cost was found.

**Test.** `TestTheFirstSliceOfANewFileHoldsBackNoOther`.
