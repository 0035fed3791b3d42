# door-kept-source: a source that missed two turns out of order was kept for ever

**Found by** a reviewing model's fuzzer.

**Cause.** Turns were taken to lapse in the order in which they were reserved.

**Mend.** Each lane is kept in order of time, and a turn that lapses is found by its own. It costs a binary search.

**Test.** `TestTurnsThatAreMissedOutOfOrderAreForgotten`, `FuzzDoor`.
