# sec-34: Liars who come first hold the origin's places

**Showed.** 100 children from 100 networks, there before the audience or at a restart, swallow the base: twelve viewers had 44% of their pictures.

**Cause.** Length of service is all that the origin knows of a child that cannot be claimed, and they have it. Liars who are most of the children can also have honest seniors doubted.

**Tried.** [sec-9](sec-9.md) mends it where an honest child is among the first, or the origin can owe the base to all. Nothing was tried for the rest. Tickets make places cost something.

**Test.** `TestLiarsWhoComeFirstCannotTakeTheOriginsPlaces`, which fails.
