# sec-200: passes for older video opened the start of the next match

**Found by** reading the code for [new-14](new-14.md). **Cause.** A pass covered eight numbers, so the last one covered up to seven that were yet to be used, however long the pause.

**Mend.** Each older segment has its own. An answer grows from about 260 bytes to 1,940. **Test.** `TestPassesForOlderVideoOpenNoneOfTheNextMatch`.
