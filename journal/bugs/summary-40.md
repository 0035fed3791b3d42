# summary-40: an earlier broadcast was summed up as the current one, or as live

**Found by** an independent test of the operator's tools, with a backup, with a name used under two keys, and with a match that was never ended.

**Cause.** The command asked the running origin without naming a broadcast. And any match with no end was live.

**Fix.** The request names the broadcast and its key, and another origin refuses it. A match ends with its broadcast. **Test.** `TestAnEarlierBroadcastsSummaryIsItsOwnAndIsOver`.
