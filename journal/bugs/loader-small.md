# loader-small: a double tap agreed to share, and a reload drew the rollout afresh

**Found by** an independent test of the loader. The example also died with its origin, and a ticket URL with a query was refused with no reason.

**Cause.** On a narrow screen, the button that agrees comes up where "Share…" was. The lot was kept only in memory.

**Mend.** A pointer cannot agree within 0.7 s of asking. The lot is stored, as one of a hundred. The example's site serves the loader. A query is still refused, since anyone can write a link and the page posts there with the viewer's cookies, but the message and the manual now say so.

**Test.** `TestADoubleClickAnswersTheQuestionOnce`, `TestTheLoaderGivesWayToThePlayersLineAndBuffer` (`lot`).
