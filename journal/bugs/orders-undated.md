# orders-undated: the upgrade from 0.4 deleted scheduled matches

**Found** by an independent test of the operator's tools. A member of 0.4 died just after an order. After the upgrade, the matches scheduled
since had gone at every member. A cancelled match could return in the same way.

**Cause.** Of two programmes, the one with the later order decides which matches are scheduled. Release 0.4 kept no such date. The member that
had died still had its last order as an entry, so replaying that dated it. The others had folded theirs into the base, and had no date at all.

**Fix.** Whatever has no date is given the time of the state that holds it, at which it was surely true. That is done for a disk, a leader's
snapshot and a learned entry alike. A difference in dates alone changes nothing, and no programme cancels a match whose number it never reached.

Reading the code showed another fault of a mixed group. If a member of 0.4 took the lead while a match was closing, it never closed that, and the
others filed the next match's first segment under it. Its order to start now leaves such a match unsealed.

**Not tried:** leaving every order of 0.4 undated. In a mixed group, a dated order would then outrank a later one.

**Cost.** A member of 0.4 keeps no seals, so a match that is played in a mixed group is later mended from the archive, and the next match's
number then jumps. Matches that 0.5 has deleted already cannot be recovered.

**Test:** `TestAMemberThatMissedOrdersOfRelease04UndoesNoneOfThem`, on 500 random logs, and
`TestAMatchThatALeaderOfRelease04LeftClosingTakesNoneOfTheNextOnesVideo`.
