# feed-241: `doctor` passed three broken set-ups, and failed one that works

**Found by** an independent test of the operator's tools.

**Cause.** It did not look at a hosted page's release, the owner of the archive's folder, or a link's CDN. It read a certificate otherwise than the origin does.

**Mend.** It does all four. A page is compared by the start of its WebAssembly, so one from any other build fails, even if it would work.

**Test.** `TestAnotherReleasesPageIsFound`, `TestAnArchiveOnRootsDiskIsFound`, `TestACDNThatCannotReachTheOriginIsFound`, `TestACertificateWithAByteOrderMarkPasses`.
