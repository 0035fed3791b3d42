# feed-314: a break that had ended began again

**Found by** an independent test of clients.

**How it showed.** A viewer got a second `out` 18 s after the `in`, once about 31 other signals had come.

**Cause.** An `in` closed only the last tag of its own name. Another `out` kept its end of 20 minutes, so the `in` was forgotten first and the `out` was repeated alone.

**Mend.** An `in` ends every range that it ends for a viewer.

**Test.** `TestABreakThatHasEndedIsNotRepeatedWithoutItsEnd`.
