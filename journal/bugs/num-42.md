# num-42: a broadcast that was recovered in a pause was forgotten at the next restart

**Found by** a model's independent test of the operator's tools.

**How it showed.** The disk was lost at half time, and the guide was followed. The name was then taken out of the settings, and the origin restarted. It began a new broadcast under a new link, and the old link's viewer had no picture. That broke O4 of [the promises](../../docs/promises.md).

**Cause.** A blank folder takes a name for its own only once that is shown to be no slip of the finger. It waited for a segment to be saved.

**Mend.** The first witness shows that, so the name is noted then.

**Test.** `TestABroadcastThatIsRecoveredInAPauseIsTheFoldersOwn`.
