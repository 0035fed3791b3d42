# sec-203: one machine's missing setting gave paid video away

**Found by** an independent test of tickets. A replacement member whose settings lacked `ticket_issuer` served anyone. By reading, so did a single origin that was restarted without the flag, and a new member gave out an unlisted link.

**Cause.** Who may watch was each machine's setting, and no part of the broadcast.

**Mend.** A member that needs tickets refuses the connections of one that does not. An origin whose saved link needs tickets does not start without an issuer. `group export` carries `unlisted`.

**Cost.** To turn tickets off, a group must be stopped as a whole. At first that held for turning them on too, which an independent test found. So a member that has just turned them on refuses nobody until its next restart. A single origin on a blank disk has only its settings to go by.

**Tests.** `TestAMemberWithoutTheIssuerIsGivenNoPaidVideo`, `TestAPaidBroadcastIsNotOpenedByARestartWithoutItsIssuer`, `TestSecretsCarryALongHistoryAndKeepTheLinkUnlisted`.
