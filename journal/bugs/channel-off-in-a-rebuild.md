# channel-off-in-a-rebuild: rebuilding the members lost a channel that was turned off meanwhile, or that the saved secrets did not name

**Found** by an independent test of the core. Each member said 200, and the channel's segments went 8, 8, 8 to 0, 0, 0.

**Causes.** A member that still ran the channel had no closed ledger to give, and that was taken for nothing to wait for. And a channel with no name on this disk was taken for one that had been deleted.

**Fix.** A member with no ledger of a channel that is off says `catching_up`, and why, while another still runs it. Each member records the channels that it has ever had, in `channels.seen`,
and takes the name of any other that is resting at the rest. It then copies that as before.

**Cost.** A new group is well about a second later. A channel that was deleted at only some members under 0.5 is copied back once. The main channel is not learnt in this way, since its name alone could put it on air.

**Tests:** `TestARebuiltMemberIsNotWellWhileAChannelThatItHasOffRunsAtTheOthers`, `TestARestingChannelOutlivesRebuildsFromOlderSecretsUntilItIsDeleted`.
