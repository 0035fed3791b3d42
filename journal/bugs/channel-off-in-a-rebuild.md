# channel-off-in-a-rebuild: rebuilding the members lost a channel that was turned off meanwhile, or that the saved secrets did not name

**Found** by an independent test of the core. Each member said 200, and the channel's segments went 8, 8, 8 to 0, 0, 0.

**Causes.** A member that still ran the channel had no closed ledger to give, and that was taken for nothing to wait for. And a channel with no name on this disk was taken for one that had been deleted.

**Fix.** A member with no ledger of a channel that is off says `catching_up`, and why, while another still runs it. Each member records the channels that it has ever had, in `channels.seen`,
and takes the name of any other that is resting at the rest. It then copies that as before.

At first it waited for any member that gave no ledger, which would hold up a rolling upgrade from 0.5, or a channel that had never run. It now waits only if that member says that it has had a segment or a match,
or is of 0.5 while this whole disk began blank, which a file records, since a restart once ended that wait.
An independent test of the mend showed the first, and that a channel which was both still running and unknown to the secrets was lost. A member now waits for that too, if it has never had the channel, whether or not it has been restarted since.
So one that merely lacks a table which the others have says so too.

**The rule** that those come to: at each start, a member is not well until a majority has told it which channels there are, and it has what they have of those that it does not run.

A member that does not answer is passed over, since its hung disk kept any that restarted unwell. `TestOneMembersHungDiskKeepsNoRestartedOneWaitingForARestingChannel` fails without that.
It hangs the member's answers about channels, and not a real disk.

**Still open** (rebuild-among-05). Among members of 0.5, a rebuilt one cannot learn of a channel that neither its secrets nor its settings name, and says 200.
Once all are rebuilt so, the channel is lost. The changelog says to upgrade in place first.
`TestAMemberRebuiltAmongThoseOf05IsNotWellWithoutARemovedChannel` shows it, with members that answer 404 as 0.5 does.

**Cost.** Any member is well up to a second later, since a restored one said 200 before it had asked. A channel that was deleted at only some members under 0.5 is copied back once. The main channel is not learnt in this way, since its name alone could put it on air.

**Tests:** `TestNoRestingChannelIsLostHoweverOldTheDisksAndSecretsAre`, `TestARebuiltMemberIsNotWellWhileAChannelThatItHasOffRunsAtTheOthers`, `TestARestingChannelOutlivesRebuildsFromOlderSecretsUntilItIsDeleted`.
