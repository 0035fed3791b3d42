# summary-edges: an outage across kick-off was left out, and one across full time was all charged to the match

**Found** by an independent test of the core. The first gave 0 s without a picture for 138, and the second 325 s for 16. Neither had a doubt.

**Cause.** The viewer judged whether a match was on, which one with no signal cannot know. It went by the last that it had heard.

**Fix.** It counts all time with no signal as dark. The origin, which knows the matches, keeps only as much as was in one. The same runs give 142 s for 137, and 18 for 16.

**Tests:** `TestEachSecondIsAccountedForOnce`, `TestAViewerThatIsCutOffAcrossAMatchsEdgeIsDarkOnlyWithinIt`.
