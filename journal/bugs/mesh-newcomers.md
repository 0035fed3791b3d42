# mesh-newcomers: newcomers who came during an outage gave up video that they could have had

**Found** by a review of the baseline's history. `restart/newcomers` failed on 1 seed of 16, and on 7 after 1e5f5f71, whose baseline was saved over it.

**Cause.** After an outage the backlog makes the mesh look late. A newcomer then gave up its older segments for good, unless the votes showed a cover of 2.5.

**Fix.** It keeps them wherever the votes say that there is room.

**Test:** the scenario itself. The study that found the cause had 10 of 16 fresh seeds fail before, and none after. On 16 more, 8 failed before and 1 after, as on the usual seeds. So it is still marked.
