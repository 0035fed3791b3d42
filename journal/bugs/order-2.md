# order-2: A restore after a new ladder stopped the encoders

**Found** by an independent test of restores.

**Cause.** The log kept its old ladder, or that of the first receipt that it saw.

**Fix.** It takes the furthest receipt's, and while in doubt and off air it lets a segment bring another.

**Test:** `TestANewLadderForgetsNothingAndOutlivesARestore`.
