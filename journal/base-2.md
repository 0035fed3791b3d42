# base-2: Narrow downloads missed the base

**Showed.** Of about 30 viewers with a download of 0.55 to 0.7 Mbps, 21 to 23 were under 99%, and 3.9% of all base segments were missed.

**Cause.** Partly [base-1](base-1.md). Besides, the adverts of 14 parents took what room the link had beyond the base. And once the base was late, each slow block
was asked of a second parent. The copies took 15% of the link, and so kept it late.

**Mended.** A viewer whose download is under twice what the base needs keeps five parents, and asks for no second copy until the first is overdue.
Fewer children, a lower first guess of the uplink, and a lower allowance for the base made little difference.

**Tests.** `TestSimulatedNarrowDownloadsGetTheBase`, `TestANarrowDownloadAsksForNoSecondCopyOfASlowBlock`.

**Open.** With a delay of 4 s, and thirty downloads of 1.4 to 1.5 times the base, one or two are under 99% on five seeds of eight. With 8 s, one is, on one seed.
Nothing was tried. `TestSimulatedNarrowDownloadsGetTheBaseAtAShortDelay` is expected to fail.
