# channel-rename: a renamed channel stopped the whole origin after a lost disk

**Found** by an independent test of the operator's tools. Its `broadcast` was refused as not its own.

**Cause.** Whose a broadcast was, was read from the start of its name, which a rename does not change.

**Fix.** The settings are refused only if two channels name one broadcast. `origin --new --channel south --name X`, which gave the name to `main`, is refused as `group new` refuses it.

**Test:** `TestARenamedChannelOutlivesItsDisk`, `TestANameIsNotGivenToAnotherChannelThanTheOneThatIsBegun`.
