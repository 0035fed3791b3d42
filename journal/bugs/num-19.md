# num-19: a restart during a recovery forgot the format

**Found by** a model's independent test of the operator's tools.

**How it showed.** An origin with no disk learned the place and the ladder from a viewer, and was restarted. The broadcast went on with another ladder, or another delay.

**Cause.** Only the place was noted, and after that the viewer's manifest was no news.

**Mend.** The ladder and the folder's label are saved before the place is.

**Test.** `TestARestartDuringARecoveryKeepsTheFormat`.
