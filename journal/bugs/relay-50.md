# relay-50: viewers went back again and again to a frozen server behind a relay's name

**Found by** a model's independent test of the mend to [relay-35](relay-35.md).

**How it showed.** A name had two addresses, shuffled in each answer, and one server was frozen. In three runs of three a viewer of eight skipped four segments or more, and a newcomer waited 22 s. In a fixed order nobody did.

**Cause.** After a silence the viewer began one further down the resolver's list, which had changed meanwhile.

**Mend.** It remembers the address that was silent, and calls that after the others. The same case had no skip in three runs. **Test.** `TestAFrozenServerIsPassedOverInWhateverOrderItsNameListsIt`.

**Later.** A reviewing model found that it was put last only in its own family. So a frozen server that had the name's only IPv6 address was still called first every time.
It now comes after all others (`TestAFrozenServerIsPassedOverForOneOfTheOtherFamily`).

A queued viewer hears nothing either, so it waits at each of a name's servers in turn, for 4 to 12 s. Each kept its turn for only 5 s, so it mostly lost that.
A turn is now kept for 65 s, which is enough for six servers. If 1,000 are kept already, the source that has most gives one up.
The tests are `TestAQueuedViewerThatDialsAgainKeepsItsTurn` and `TestOneSourceCannotUseUpTheTurnsThatAreKept`.

**Limits.** No place waits for one who is away, so a place that falls free goes to the first of those who are at that server then.
