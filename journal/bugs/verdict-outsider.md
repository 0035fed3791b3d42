# verdict-outsider: A machine that was no member silenced the critical alert

**Found** by an independent test of the operator's tools, while replacing a machine. All members were red, but the retired one was amber, and the alert needs all to agree.

**Cause.** It took the members' word that the broadcast was on air, and judged the audience by its own empty census.

**Fix.** It borrows a member's census, as one that has been away does.

**Test:** `TestAMachineThatIsNoMemberIsRedWhenTheMembersAre`.
