# relay-205: a stale cache kept viewers from a relay that was well

**Found by** an independent test of the clients.

**How it showed.** Newcomers waited up to 30 s, and viewers said `no_signal` in a pause.

**Cause.** Any well-formed news counted as a good answer. The relay was then blamed for lacking the old segment that the cache had named.

**Mend.** See [the mechanism](../unknown-is-not-none.md).

**Test.** `TestOldNewsKeepsNoNewcomerFromASourceThatIsWell`, `TestOldNewsDoesNotInterruptAPause`.
