# test-5: the page had no room under its limit

**Found by** the independent review of f5c650e.

**How it showed.** The page was under 10 kB short of the 1 MB that `TestThePageIsSmallOrSaysThatItIsMissing` allows, and every mend to the peer adds to it.

**Mended.** The peer is packed at brotli's quality 11, in place of 10. That took the page from 990,622 bytes to 958,699, with the same module inside.
The limit without brotli, of 1.3 MB, was then the nearer. So `pack/gzip.go` looks for the cheapest way through each block, as Zopfli does, which took the
module from 1,263,760 bytes to 1,211,063. It runs beside brotli, and the build checks that it unzips.

Later mends took the page to 1,008,892 bytes. The packages that a tab spends little time in are now compiled without inlining, which brought it to 989,425.
Doing so for the runtime would save some 30 kB more, and slow every allocation.

**Cost.** `make` takes about 10 s longer when the peer has changed. What the lack of inlining costs a tab has not been measured.
