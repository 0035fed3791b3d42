# K29: a relay skipped when a crowd arrived

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** With an origin of 2 Mbps, thirty viewers who share nothing cost the relay up to five segments, and all of them with it.

**Cause.** The origin ignores the needs of a child that takes over one and a half fair shares. In the crowd one copy of the base was more than that, so blocks that had gone to those who share nothing never reached the relay.

**Mend.** The eldest child that claims upload for eight copies of the base is always heard about the base. Hearing every child that made such a claim gave liars 0.57 of the blocks, and was not kept.

**Test.** `TestTheOnlyViewerWhoSharesKeepsTheBaseAsACrowdArrives`, in virtual time.

**Cost.** A liar who is the eldest can draw one copy of the base. A relay that is not the eldest relies on the one that is.
