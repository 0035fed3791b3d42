# channel-relay: a retired relay came back with a channel that was off

**Found** by an independent test of the operator's tools. A paid channel listed it again, and believed its reports.

**Cause.** A command was kept only in the ledgers of the channels that were running.

**Fix.** A command that names no channel is marked as the whole origin's, and dated. Each member copies the latest about each server from its ledgers to the file `servers`, and every channel follows those that are later than its own decisions. A relay that one channel withholds after a lost disk was at first marked so too, which took it from channels that had lost nothing. The model then brought back a relay that an edit had removed, on 8 seeds of 51: with a new channel, or when the edited member had been rebuilt. So a removal from the top of the file is the whole origin's too.

**Cost.** Commands of 0.5 have no such mark, so one that a channel had already missed must be given again. A member that missed a command lists the old servers until its returning channel hears from another.

**Test:** `TestAChannelThatReturnsTakesTheRelaysAsTheyAreNow`, `TestADoubtOrACommandOnOneChannelTakesNoRelayFromAnother`, `TestNothingConfirmedIsLostUndoneOrPublishedWhateverTheOperatorDoes`.
