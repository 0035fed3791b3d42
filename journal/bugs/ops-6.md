# ops-6: `ticket --check ""` signed a token

**Found by** the independent review of f5c650e.

**Showed.** It exited 0, and printed a fresh token, when a site had answered nothing.

**Cause.** An empty value was taken for no flag.

**Mended.** The two are told apart.

**Tests.** `TestCheckingAnEmptyTokenSignsNothing`.
