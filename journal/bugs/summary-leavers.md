# summary-leavers: viewers who left while the origin was paused, or had no majority, left no doubt

**Found** by an independent test of the origin. With two of three members dead for 35 s, and two of three viewers leaving meanwhile, a summary gave 31 s without a picture for about 75, and no doubt.
A single origin that was paused did the same.

**Cause.** Only a clerk's start was taken for a break in the count, and a survivor told the others that it had counted throughout.
Besides, a viewer was excused by any later report, though that might only have been queued during the pause, or by a census that gave it up without having listened.

**Fix.** A clerk that has been unable to count for 12 s begins anew, as at a start, and until then tells the others that it is not counting. It asks them afresh whether any went on.
If none did, each viewer that was there must report up to the end of the break, or of the match.

**Cost.** Such an outage now nearly always leaves a doubt with a real audience, as a restart does.

**Later.** A shorter pause was not noticed, since a clerk may wait 10 s for its disk, and that loses nothing. It may rest for 30 s after a slow save too, which passed for a break.
It now has a pulse of its own, each second. A break is 4 s without one, or a report that finds the queue full.

**Tests:** `TestAViewerThatLeftWhileTheOriginWasPausedOrHadNoMajorityLeavesADoubt`, `TestOneMembersPauseIsAnOutageOnlyIfNoOtherWentOnCounting`,
`TestAViewerThatLeftInAShortPauseLeavesADoubt`, `TestAClerkThatOnlyWaitsForItsDiskLeavesNoDoubt`.
