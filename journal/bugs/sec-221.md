# sec-221: a lost disk dropped the servers that commands had added

**Found by** an independent test of the operator's tools. **Cause.** The origin asked only the servers in its settings for the list, and there were none.

**Mend.** If no server answers and the disk is in doubt, it signs no list for up to 10 s, and takes the latest that a viewer or relay shows it in that time. It listens for 3 s after the first, so being quick gains a liar nothing.

**Cost.** A retired relay that is the only witness in those seconds can list itself, as in [sec-202](sec-202.md). The first honest viewer to return strikes it out.

**A regression.** An independent test of this mend added a relay in those seconds, and the viewer's list then struck it out. A command since the start now outranks any list that is shown.

**Tests.** `TestARestoreUndoesNoRetireThatAViewerRemembers`, `TestACommandOutranksAListThatIsShownAfterIt`.
