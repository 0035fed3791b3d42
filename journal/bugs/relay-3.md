# relay-3: a relay with manifests and no video said that it was well

**Found by** the independent review of f5c650e.

**How it showed.** A relay with a congested download answered 200 at `/healthz`, and kept viewers who skipped 22 to 60 in a row. One with less upload or CPU than it was told went on admitting (K28).

**Cause.** Only manifests counted as being in touch, and places followed only from the settings.

**Mend.** A relay is unwell while the latest base to reach three quarters of the delay is not whole, and another of the last six was not. Its children then go to the next, as does any that is left to skip for 5 s.
When most sources go without a base that the relay had in time, it keeps nine tenths of the places that it did serve, and queues the latest to come (`strain.go`).

**Tests.** `TestARelayThatGetsOnlyManifestsSendsItsChildrenOn`, `TestARelayThatCannotServeItsPlacesQueuesTheLatest`, `TestOneSourceCannotFeignAStrain`.

**Cost.** Viewers skip for some seconds before a strain is found, and may again when more places are tried. See [K28](K28.md).

**Two holes in that.** Strangers with more addresses than the viewers could feign a strain, and leave a relay an eighth of its places. If any child keeps up, and under half of the upload was drawn, the limit is now only
for the sources that fell behind (`TestManyWhoFeignAStrainBesideOneViewerLoseOnlyTheirOwnPlaces`). What is left is in [K42](K42.md).
The cost: a real strain may spare some too, so at a relay with under half of what it says, newcomers can take the places of those who fell behind, and then strain it again.
And a base counted as served once it was asked for. So a relay on a shaped link kept too many, and all of them skipped for the 60 s that we watched. It now counts only what has left (`TestABaseThatIsAskedForAndDoesNotLeaveShowsAStrain`).
