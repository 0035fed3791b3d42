# num-13: `keygen` did not sync the key's folder

**Found by** the independent review of f5c650e.

**Showed.** It said that it had written a key whose name a power cut could still take away. No loss was seen.

**Cause.** Only the file was synced.

**Mended.** The folder is too.

**Tests.** `TestKeygenSyncsTheKeysFolder`.
