# upgrade-late-member: a member rebuilt with 0.4, after the rest were upgraded, emptied the list of servers

**Found** by reading, and then shown with the real release. A relay that a command had added was gone for good.

**Cause.** The list had UDP ports by then, which [0.4 cannot read](orders-emptied-list.md). Servers in the settings came back, but one that a command had added looked retired.

**Fix.** The ledger remembers the bulletin that each one replaced. A list that lacks a member whose settings its memo still has can only have been emptied,
so the next upgraded member to see it puts back the one before, without the ports. It leaves out what the old member's own settings have dropped.

**Not chosen.** Refusing that member: nothing in its messages tells it from one of 0.5, and it may come to lead.
Going by a member's own memory of the list: one that had been away would bring back a retired relay.

**Cost.** The emptied list stands for a moment. Relays may be given new secrets.

**Tests:** `TestAListThatALateMemberOfRelease04EmptiesIsPutBack`, and with the real release, `TestAMemberThatIsRebuiltWithRelease04TakesNoServerAway`.
