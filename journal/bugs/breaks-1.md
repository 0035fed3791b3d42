# breaks-1: Viewers knew of breaks only by the word of the encoder that was on air

**Found by** two independent tests, of the clients and of encoders under faults.

**How it showed.**
- After an encoder's restart, nobody who joined was told of the break that was on.
- After a pause, `elapsed` left the pause out, so newcomers were told of a break that was over.
- A standby that had missed an `in` put every viewer back in the break.

**Cause.** The origin signs the true history for relays, but viewers went by reminders, which are one process's memory and count no pause.

**Mend.** Viewers follow the relays' rule: reminders count within a run, and the origin's bulletin gives what came before. An `in` with its own ID is kept as long as the breaks that it ends,
in the bulletin too. That replaced the reminder's special case.

**Tests.** `TestViewersGoByTheOriginForWhatCameBeforeAChangeOfEncoderOrAPause` failed without it.
`TestAViewerWhoJoinsAfterAPauseInABreakIsToldHowLongItHasLasted` has a real page. The four real cases then held.

**What it costs.** A page that starts from a relay or a CDN hears of a break from before the run only once its peer has started. The page grew by 3 kB, and with other mends passed its limit.
So the loader's part of the core, which our own page never calls, is now left out of it.
