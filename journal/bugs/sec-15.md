# sec-15: Idle children, and false claims of need, took the picture

**Found by** the independent review of f5c650e.

**Showed.** One machine's children, asking for nothing, left an audience 33 to 95% of its pictures.

**Cause.** Each counted as a watcher, so shares seemed tiny: honest children were throttled as floods, or read the mesh as full. Each that came as queued, and then said that it watched, made room for another.
And any claim of need had a full parent dismiss a child at random.

**Mended.** A browser cannot tell where a neighbour is, so this goes by conduct and not by source. A child counts as far as it is sent a sixteenth of the base's rate, and shares are reckoned among at most
one and a half times those, and two more (`Server.Taking`). While others are beyond that, the idlest gives way to any newcomer. A claim of need displaces only the child that takes least, and none that takes more than most.

**Left.** Idle children can still make a share seem a third smaller, cost their adverts, and hold the places of the queued. One that takes 25 kbit/s counts in full.

**Test.** `TestChildrenThatAskForNothingCannotTakeThePicture`, `TestFalseClaimsOfNeedCannotEmptyTheFastParents`.
