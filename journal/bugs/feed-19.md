# feed-19: a feed that began at one picture a second stayed so

**Found by** a model's independent test of the clients.

**How it showed.** A file of variable rate began with slides, and went on as a film. All of it was broadcast at one frame a second.

**Cause.** The rate is judged by the first ten pictures.

**Mend.** If those come at under 14 a second, the rate that the feed claims is taken. **Test.** `TestAFileThatBeginsSlowlyLosesNoPictureLater`.

**Cost, and limit.** A feed that is slow throughout, and claims otherwise, is encoded with repeats. One that claims the slow rate keeps it.
