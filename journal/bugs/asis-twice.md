# asis-twice: the dashboard counts a viewer twice after a change of rendition

**Found** by an independent test of the loader. The summary has since been mended, by counting only those who are being handed files.

**Cause.** A viewer has a new key in each swarm, and says no goodbye. The old swarm's census keeps it for 20 s after its last report.

**Open.** These were weighed, and none was built. One key for all swarms would not do, since each census samples by its own secret.
A bit that says "I have moved" would leave the viewer counted twice, or not at all, for a few seconds. A goodbye is exact, but costs a visit to a tracker at each change.

**Test:** `TestAViewerThatChangesRenditionIsCountedOnce`, which is expected to fail.
