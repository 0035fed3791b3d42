# channel-rename: a renamed channel stopped the whole origin after a lost disk

**Found** by an independent test of the operator's tools. Its `broadcast` was refused as not its own.

**Cause.** Whose a broadcast was, was read from the start of its name, which a rename does not change.

**Fix.** The settings are refused only if two channels name one broadcast. Secrets from before a rename gave the old name's folder the broadcast again, and the renamed channel was refused as a copy, so a folder that has run now outranks one that has not. `origin --new --channel south --name X`, which gave the name to `main`, is refused as `group new` refuses it.

**Test:** `TestARenamedChannelOutlivesItsDisk`, `TestSecretsFromBeforeARenameDoNotDisplaceTheChannel`, `TestANameIsNotGivenToAnotherChannelThanTheOneThatIsBegun`.
