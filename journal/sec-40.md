# sec-40: Parents that all withhold manifests at once cost segments

**Showed.** Now and then a segment or a few, and for a while the upper layers and some of the upload. [The older entry](manifest-withholding.md) has the figures.

**Cause.** Until a tracker answers, that looks like a choked uplink, and a choked viewer does not dial.

**Tried.** Nothing.

**Test.** `TestAViewerWhoseParentsAllWithholdManifestsLosesNothing`, which fails.
