# channel-delay: a channel's delay_ms was ignored under low_delay

**Found** by a reading of the settings. A table with `delay_ms = 8000` ran 2.2 s behind.

**Cause.** The usual values are allowed beside `low_delay`, since the sample has them. That held for a table's too.

**Fix.** A table that sets either must say what it wants of `low_delay`.

**Test:** `TestABadChannelIsNamedInOneLine`.
