# door-office: viewers behind one address took each other's turns

**Found by** an independent test of rushes. Of 24 in an office, 14 were sent back at their turn, and had a picture up to 27 s after it.

**Causes.** Any call from an address used a turn that had come there. A repeated answer gave one turn to several. Every fifth knock went unanswered, as if forged, so its viewer
tried a socket. A quote in the light lane could be reserved in the heavy one, much later.

**Mend.** [A pass names its turn](../a-turn-for-each-viewer.md). An address that returns a stamp has its knocks answered. The same test let in 21 of 21 on time.

**Test.** `core/door/source_test.go`, and `TestEveryKnockFromAnAddressThatReturnsItsStampsIsAnswered`.

**Cost.** Passes that were never reserved may take a tenth of the door.
