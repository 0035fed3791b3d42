# test-24: the origin's tests failed when the race detector slowed all of them at once

**Found** by CI. `TestAWholeGroupThatStopsAtOnceGoesOnUnaided` got the numbers 1 to 6 and 13 to 17, and took 19 s where it usually takes 5.

**Cause.** The package ran 32 tests at a time in one process, with about seventy origins. Under the race detector that process crawls: single requests to the ingest were timed at up to 3 s.
The group's restart takes 1.0 s in a test that runs alone, and took 9.6 s in one that did not. Past the delay of 4 s, the encoder's segments are overdue, and their numbers are rightly passed over.
Four runs like that on four cores gave failures of four other tests. The CI's own run could not be traced.

**A wrong guess** was the disk. A sync takes 0.4 ms while reserves are taken and freed, and the restart was as slow in memory.

**Fix.** `make/each-apart` runs each test of the packages with real viewers in its own process. The packages that fill the cores no longer run beside those that wait in real time.
The test that failed is unchanged. Tests that hand in segments by hand now repeat a request once if the origin answers "send it again", as an encoder must.

**Check.** 617 real-time tests each ran once while their processes were stopped for 0.3 s about every 3 s. None failed.

Stops of 1.2 s failed 27 of 620, nearly all of them tests that allow a viewer no skip. So a host that stalls for that long can still fail a run.

**The browser's tests** now run 16 at a time, where they ran 32. Three failed once when 14 shared seven busy cores. Two were tests of the picture's timing, and one of those had 158 stalls.
In the third a click did not mute. It was not traced: the buttons may have moved, so the click is now aimed again after the pointer has arrived.
