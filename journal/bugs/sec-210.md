# sec-210: a page rewound with a ticket that had expired

**Found by** an independent test of tickets. **Cause.** The viewer looked at its ticket only when it needed new passes.

**Mend.** It looks before each segment, as it does for live video. **Test.** `TestAViewerWhoseTicketHasExpiredReplaysNothingByItsOldPasses`.
