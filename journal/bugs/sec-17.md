# sec-17: a relay checked forged notices without end

**Found by** the independent review of f5c650e.

**How it showed.** Any neighbour could have a relay check signatures, on the loop that serves its children.

**Cause.** It checked each notice beside its peer, and shunned nobody.

**Mend.** It now takes only those that its peer has accepted (`peer.Config.Noticed`).

**Tests.** `TestARelayChecksNoNoticeItself`, `TestARelayIsWellInAPause`, `TestOnlyAGenuineNoticeIsToldToTheDriver`. The first passed even with the bug put back, since its notice's time was rounded to 0. It now fails.
