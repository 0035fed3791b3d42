# relay-3: a relay with manifests and no video said that it was well

**How it showed.** A relay with a congested download answered 200 at `/healthz`, and kept viewers who skipped 22 to 60 in a row. One with less upload or CPU than it was told went on admitting (K28).

**Cause.** Only manifests counted as being in touch, and places followed only from the settings.

**Mend.** A relay is unwell while the latest base to reach three quarters of the delay is not whole, and another of the last six was not. Its children then go to the next, as does any that is left to skip for 5 s.
When most sources go without a base that the relay had in time, it keeps nine tenths of the places that it did serve, and queues the latest to come (`strain.go`).

**Tests.** `TestARelayThatGetsOnlyManifestsSendsItsChildrenOn`, `TestARelayThatCannotServeItsPlacesQueuesTheLatest`, `TestOneSourceCannotFeignAStrain`.

**Cost.** Viewers skip for some seconds before a strain is found, and may again when more places are tried. Strangers with more addresses than the honest viewers can feign one, and so leave a relay an eighth of its places.
