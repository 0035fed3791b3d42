# wire-2: one stalled interface starved the viewers on another

**Found by** an independent test of connections.

**Cause.** Packets that waited there filled the one socket's buffer, and the writer waited for room.

**Mend.** Not waiting would only have dropped everyone's packets. A full socket is left to drain, and a new one on the same port sends instead. So a busy interface no longer slows the writer, and its own queue drops what it cannot take. This is for Linux only.

**Test.** `TestPacketsThatCannotLeaveHoldUpNoOthers`.
