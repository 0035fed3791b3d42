# relay-50: viewers went back again and again to a frozen server behind a relay's name

**Found by** an independent tester of the mend to [relay-35](relay-35.md).

**How it showed.** A name had two addresses, shuffled in each answer, and one server was frozen. In three runs of three a viewer of eight skipped four segments or more, and a newcomer waited 22 s. In a fixed order nobody did.

**Cause.** After a silence the viewer began one further down the resolver's list, which had changed meanwhile.

**Mend.** It remembers the address that was silent, and calls that after the others. The same case had no skip in three runs. **Test.** `TestAFrozenServerIsPassedOverInWhateverOrderItsNameListsIt`.

**Limits.** A queued viewer is silent too, so it takes a name's servers by turns, and keeps its turn at none. It is let in when it calls one that has room.
