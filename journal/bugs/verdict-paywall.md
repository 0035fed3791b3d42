# verdict-paywall: A paywall's outage darkened the audience, and the verdict was green or grey

**Found** by an independent test of tickets. The site answered 503, and four viewers of six lost the picture. The verdict stayed green, and the summary said 100%.

**Cause.** A tracker refused an expired ticket before it heard anything, so the census took its holder to have left.

**Fix.** For four hours after a real ticket has expired, a tracker counts one Hello from its holder, answers it with no contacts or bulletins, and then refuses it as before. Only the census's panel comes back soon. The census has those viewers as dark, so the verdict is red with `tickets_lapsed`, and their diaries reach the summary.

A site also refuses on purpose, as when a preview ends, and tabs stay open for hours. So a viewer that was told 401, 402 or 403 says so, and is left out of the audience. That is red only when it is most viewers.

**Not built.** Having the origin count those whom it turns away would miss the time that they stay, and those of lone trackers. Having it probe the site would miss a site that answers, and fails for its users.

**Not mended.** A newcomer who has never had a ticket cannot be told from a stranger, so it is not counted: anyone could otherwise raise the critical alert. The summary doubts itself if, in some minute, viewers had no ticket for 10 s and 1% of their time (`TestAPaywallsOutageLeavesADoubtOfNewcomers`). If no ticket expires, nothing shows, and if nobody gets in, the verdict is grey. That is a known issue. To show it, every such newcomer would have to call a tracker, and lone trackers to pass that on. A rejection by a page's own `getTicket` counts as an outage.

**Cost.** In an outage, each of the panel's 2,000 opens a socket every 3 to 7 s, where it was every 30 s. A Hello and a Tally each use two spare bits.

**Tests:** `TestOnlyAViewerWhoseOwnTicketHasLatelyExpiredIsCountedAndThenOnlyOnce`, `TestViewersWhoseTicketsHaveExpiredAreCountedAsDarkAndGivenNobody`, `TestItIsGreenOnlyWhileTheAudienceHasAPicture`.
