# base-3: Slow parents turned away those who could reach nobody else

**Found by** the independent review of f5c650e.

**Showed.** At a cover of 5 to 8, viewers behind strict NATs, and those who share nothing, missed up to 37 segments of 40.

**Cause.** A parent took a child only if its share would stay near that of its own parents. A slow viewer with fast parents therefore took nobody.

**Mended.** Outside a tight mesh, a subscriber with few parents is taken while the share is a 28th of the base (`neighbours/downstream.go`).
With [base-4](base-4.md), what the other children lose by that is upper layers. Dismissing the child with most layers did as well, with more rules.

**Cost.** In these two scenarios efficiency fell from 0.21 to 0.20 and from 0.38 to 0.35, and quality changes about twice as often.

**Test.** `TestSimulatedViewersWhoCanReachOnlySlowOnesGetTheBase`.
