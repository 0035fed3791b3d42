# screen-5: the page shared on mobile data, and after a "no"

**Found by** the independent review of f5c650e.

**How it showed.** A phone on mobile data shared if the site said "on", if it had agreed on another day, or if it left the house. A stop did not reach a
second player on the page or one that was off it, and was forgotten where storage is refused.

**Cause.** Mobile data counted only when nobody had answered, and the answer was worked out only at the start and when another tab changed it.

**Mended.** Mobile data outranks every earlier answer. The answer is worked out again on joining, on any choice or change of network, and once a second. A
choice that cannot be stored is kept for the page. On mobile data the list of limits is disabled: at first a pick from it still shared.

**Cost.** A viewer on mobile data, or whose browser asks to save data, cannot share even if it wants to.

**Tests.** `TestAPhoneOnMobileDataDoesNotShare` and `TestAStopHolds`.
