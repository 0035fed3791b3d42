# base-2: Narrow downloads missed the base

**Found by** the independent review of f5c650e.

**Showed.** Of about 30 viewers with a download of 0.55 to 0.7 Mbps, 21 to 23 were under 99%, and 3.9% of all base segments were missed.

**Cause.** Partly [base-1](base-1.md). Besides, the adverts of 14 parents took what room the link had beyond the base. And once the base was late, each slow block
was asked of a second parent. The copies took 15% of the link, and so kept it late.

**Mended.** A viewer whose download is under twice what the base needs keeps five parents, and asks for no second copy until the first is overdue.
Fewer children, a lower first guess of the uplink, and a lower allowance for the base made little difference.

**Tests.** `TestSimulatedNarrowDownloadsGetTheBase`, `TestANarrowDownloadAsksForNoSecondCopyOfASlowBlock`.

## At a short delay, or with a thin base

**Showed.** With a delay of 4 s, and thirty downloads of 1.4 to 1.5 times the base, one or two were under 99% on half of the seeds. With a base of 160 kbit/s, a tenth of such viewers were, at any delay.

**Cause.** Such a viewer went on inviting children and changing parents, at up to two handshakes a second, which came down the same link as its base. It dropped parents
whose blocks were on their way, and so fetched those twice. And it sent a receipt for every block that its own queue had delayed.

**Mended.** Until a narrow download has been clear for 3 s, its viewer invites nobody, swaps no parent, and answers no handshake unless it has no child.
It keeps a parent until the base that it owes has come, and is in no hurry to report a delay of its own. Nobody is under 99% on 40 fresh seeds.

**Tests.** `TestSimulatedNarrowDownloadsGetTheBaseAtAShortDelay`, `TestAViewerWhoseOwnLinkIsFullInvitesNobody`, `TestAViewerWhoseDownloadIsFullTakesNoHandshakesOnceItHasAChild`.

**Cost.** The mesh has less of such a viewer's upload. One whose way down has grown longer looks the same, and changes parents more slowly, so it is longer at the base.

## A thin base in short segments

**Open.** The explorer's seed 6400008 has a base of 152 kbit/s in segments of 250 ms. A newcomer with a download of 217 kbit/s never gets ahead of its deadlines: it has only the oldest segment in
hand, and nearly half of the blocks that reach it are wasted. It skipped 199 of 332. That scenario misses the base on 7 seeds of 24, as often as before the mends above. Nothing was tried.
`TestSimulatedNarrowDownloadsGetAThinBaseInShortSegments` is expected to fail.
