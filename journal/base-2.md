# base-2: Narrow downloads miss the base

**Showed.** Of about 30 viewers with a download of 0.55 to 0.7 Mbps, 21 to 23 were under 99%, and 3.9% of all base segments were missed.

**Cause.** Partly [base-1](base-1.md). Besides, the adverts of 14 parents took what room the link had beyond the base.

**Mended in part.** A viewer whose download is under twice what the base needs keeps five parents. Now 3 to 6 are under 99%, and 0.14% is missed.
What is left is a newcomer's first half minute: it floods the link before it knows the limit. Fewer children, and a lower first guess of the uplink, made no difference.

**Tests.** `TestSimulatedNarrowDownloadsMissLittleOnceTheyAreKnown`; `TestSimulatedNarrowDownloadsGetTheBase` is an expected failure.
