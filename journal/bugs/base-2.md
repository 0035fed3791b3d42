# base-2: Narrow downloads missed the base

**Found by** the independent review of f5c650e.

All that follows is simulated. On real links such a viewer still misses most of the base: [base-60](base-60.md).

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

**Showed.** The explorer's seed 6400008 has a base of 152 kbit/s in segments of 250 ms. A newcomer with a download of 217 kbit/s never got ahead of its deadlines, and skipped 199 of 332.

**Cause.** Each request for a manifest was charged to the download's allowance as the longest that a manifest can be, and nothing was given back. Four a second left less than the base's rate
for the base, on a link that had a tenth to spare. The viewer slid back to its deadlines, where its blocks came too late.

**Mended.** A narrow download is charged for a manifest at the length of the last. That scenario missed the base on 12 seeds of 36. With the mend it did on none of 60 fresh ones. No cost was found.

Wider links have room for the error, and are charged as before. Charging them exactly too dealt every run afresh, and one of `uplink-stall`'s 24 seeds then met [base-7](base-7.md)'s open case. Traced, that viewer lacked one block
of each of two young bases when its uplink stalled, and had requests open with all 16 parents. Every connection then waited 3 s to resend. It had nothing to do with its download.

**Tried, and not kept.** Passing over a base that the download could not finish in time. Alone it saved four fifths of the skips but no run, and with the mend there was too little left to save.

**Test.** `TestSimulatedNarrowDownloadsGetAThinBaseInShortSegments`.
