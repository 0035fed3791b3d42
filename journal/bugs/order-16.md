# order-16: A new key kept a retired member's tokens

**Found** by an independent test of restores.

**Cause.** `group new` kept any tokens.

**Fix.** It makes new ones for a key that the folder has not used.

**Test:** `TestANewKeyBringsNewTokens`.
