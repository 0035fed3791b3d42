# resting-unused: a channel that had never run kept a sound member at 503 while another's disk hung

**Found** by an independent test of the resting channels. A member that had not been restarted said `catching_up` for as long as the disk hung. Viewers played on.

**Cause.** No member has data of such a channel, so each asks the others for it every second, without end. Silence counted as something yet to copy.

**Fix.** A member's silence is no reason to wait if its last list left nothing to wait for (`resting.settled`).
`TestAChannelThatHasNeverRunMakesNoMemberUnwellBesideAHungOne` fails without that. It hangs the member's answers about channels, and not a real disk.

**Cost.** If a member begins to rest a channel and then hangs, one that had its list from before does not wait for it.

**Still open.** If the channel has its secrets, `catchUpWith` asks for its ledger, and waits for the silent member. Passing over that one could say 200 with no ledger, so it was left.
`TestAChannelThatHasOnlySecretsMakesNoMemberUnwellBesideAHungOne` shows it.
