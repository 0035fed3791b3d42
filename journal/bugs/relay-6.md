# relay-6: with a long delay, a relay hung up on its children at each pause

**Found by** the independent review of f5c650e.

**How it showed.** With a delay over 12 s, every child was sent away at each pause.

**Cause.** The relay waited 3 s for a notice, which the origin sends only after a quarter of the delay.

**Mend.** It waits for three eighths of the delay, if that is longer.

**Tests.** `TestARelayKeepsItsChildrenUntilANoticeIsDue`.
