# screen-315: restarting the only encoder was reported as a standby's take-over

**Found by:** an independent test of the screens, which saw it once.

**Cause:** From reading: a segment is on air before its request has been answered, which is when the dashboard first sees its encoder. For that moment, the only encoder that it knew was a lost one.

**Fix:** The verdict says nothing of encoders while it knows of none that is sending.

**Test:** `TestTheRestartOfTheOnlyEncoderIsNoTakeOver`.
