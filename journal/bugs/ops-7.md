# ops-7: the audience was counted too low after the origin and a tracker restarted

**Found by** the independent check of the promises.

**How it showed.** The origin and a lone tracker were killed together. The count was 12 of 16 at 10 s after the origin's restart, and whole only at 27 s, with a margin of 0 throughout. The guide promises ten seconds. Nobody missed a segment.

**Cause.** A report to the census was sent once. If it is lost, the viewer asks the trackers in turn, and any answer ends that. A lone tracker that has restarted takes nobody to be on the panel until the origin tells it, so it sends
the viewer away for 10 to 20 s, with no report owed. The census knows nothing of that, so its margin stays 0.

The run's record has no Hellos, so this comes from reading, and from the test. It fits the last three to be counted, at about 13, 17 and 21 s after the lone tracker was started. One at 9 s is a little too early for it.

**Mended.** A report is owed until the first tracker answers. It is made again after 8 s, whatever another tracker has said.

**Test.** `TestAViewerIsCountedTenSecondsAfterTheOriginAndATrackerRestart`.

**Cost.** While the origin is away, each viewer on the panel tries it every 8 s, as it already did if a lone tracker knew the panel.
