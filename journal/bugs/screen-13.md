# screen-13: the test of a cut download failed on a busy machine

**Found by** the project's own tests, on a busy machine.

**How it showed.** `TestABrowserWhoseDownloadIsCutDropsLayersAndClimbsBack` failed once, with `-parallel 32` on four loaded cores. Its eight skips all came before the cut.

**Cause.** It shared a Chromium with some twenty other tests, and one process carries the packets of all a browser's windows. Run so again, a request to a server on the
same machine took that browser 5 to 6 s, which is the test's whole delay, and a first segment came after 24 to 29 s. Three copies of eight failed: all ran out of patience, and one had skipped
before its cut. Four copies beside them with browsers of their own passed, as did 30 more, ten at a time on the same cores.

**Mended.** The test has a browser of its own. Its limits and its workload are as they were.
