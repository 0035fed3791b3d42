# ops-6: `ticket --check ""` signed a token

**Showed.** It exited 0, and printed a fresh token, when a site had answered nothing.

**Cause.** An empty value was taken for no flag.

**Mended.** The two are told apart.

**Tests.** `TestCheckingAnEmptyTokenSignsNothing`.
