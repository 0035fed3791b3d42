# sec-209: import refused the secrets of a folder with a long history

**Found by** an independent test of the operator's tools. **Cause.** An export lists every name that has been used, and an import took only 16 kB, which is about 400.

**Mend.** It takes 16 MB. **Test.** `TestSecretsCarryALongHistoryAndKeepTheLinkUnlisted`.
