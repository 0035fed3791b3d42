# wire-1: a server that could be reached only at its second address fed nobody

**Found by** an independent test of connections.

**Cause.** The system chose each packet's source, and viewers' firewalls dropped it.

**Mend.** On Linux, each check is answered from the address that it came to, and all else goes from one whose own check was answered. Elsewhere the system still chooses.

**Test.** `TestAnAnswerComesFromTheAddressThatWasCalled` and `TestEachCheckIsAnsweredFromTheAddressThatItCameTo`.
