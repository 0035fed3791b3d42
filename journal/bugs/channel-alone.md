# channel-alone: a channel went on alone beside a member where it was off

**Found** by an independent test of the operator's tools. `group alone` was refused for the other channels, since that member answered.

**Cause.** The guard went by the channel's own ledger, which hears nothing from such a member.

**Fix.** It also refuses a member that answers that it runs only other channels.

**Test:** `TestNoChannelGoesOnAloneBesideAMemberWhereItIsOff`.
