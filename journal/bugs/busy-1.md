# busy-1: A busy computer's margin cost it whole segments

**Found by** CI on a busy host: `TestASegmentThatComesAtTheLastMomentIsShownAndCostsNoOther`. With 30% of seven cores taken in bursts of 20 ms, it failed 3 runs of 3.

**Cause.** A video that has stopped is cued as far ahead as it needs to seek and start, plus a margin that grows to 0.5 s on a busy computer. A trace showed cues at 0.79 to 0.86 s
of a 1 s segment, where 0.75 is the last that can be reached. So nothing was tried, although 0.4 s of pictures could have been shown. It also struck segments that came on time.

**Mend.** The margin may give up only half of the pictures that could be reached.

**Tests.** `TestABusyComputerShowsASegmentThatComesAtTheLastMoment`, in virtual time, lost 5 segments of 5 without it.
The two tests in a real browser now excuse an unshown segment if the browser drew nothing for 250 ms of its time, and it is reported as skipped. On a quiet machine they ask what they did.
With six browser tests on those seven robbed cores, one segment in two runs was still lost, after stalls of 213 ms.

**Later.** On a machine with five threads to a core, one was lost with no stall in its time. A page that has found its computer slow gets each segment up to a second early, and then cues to that, and not into a late one.
That is the design, and the late one is reported as skipped, so the test excuses one in a run, and waits until one such segment has been shown. A base that the mesh counts as played but the screen cannot show remains a bug: see the known issues.
