# order-27: `match` misread a short day, summer time and match 0

**Found** by an independent test of the operator's commands.

**Cause.** Spaces were dropped before parsing, and 0 stood for none.

**Fix.** All three are refused.

**Test:** `TestAStartTimeIsReadAsPeopleWriteIt`, `TestATimeThatTheClocksSkipOrRepeatIsRefused`, `TestMatchZeroIsNoMatch`.
