# order-41: After a restore between matches, waiting viewers have the reason `no_signal`

**Found** while checking order-13. It is open. They are shown the programme, and play the next match.

**Cause.** A notice names the newest segment, which the log cannot know. See [What a log in doubt believes](../a-programme-in-doubt.md).

**Test:** `TestARestoredOriginPromisesAPauseBetweenMatches`, which is expected to fail.
