# num-40: a standby took the broadcast from an encoder that had never fallen silent

**Found by** a model's independent test of the operator's tools.

**How it showed.** With two real encoders, the standby had the broadcast for good after 4 lost disks of 10, and after 3 of 5 freezes of the origin of 6 to 12 s. That broke O9 of [the promises](../../docs/promises.md).

**Cause.** After a lost disk, the turn was kept only for an encoder with a receipt for the segment just before. The first one's backlog is passed over, and then it has none such. After a freeze, the origin took its own deafness for that encoder's silence.

**Mend.** The turn is kept for whoever has the furthest receipt. And the silence is counted anew, once, if the standby was silent too, and whenever a request of the first is turned away as held up.

**Tests.** `TestTheMainEncoderKeepsItsTurnThroughALostDisk`, `TestAFreezeOfTheOriginIsNotTheMainEncodersSilence`, `TestAnEncoderThatWasGoneLongBeforeTheOtherTakesOverAtOnce`.
On real processes the first encoder kept the broadcast through six lost disks and six freezes.

**Cost.** If both feeds drop, and only the standby's returns, it waits two segments, and keeps its video meanwhile. A cut that ends for the standby over that long before it ends for the first is still a takeover.
