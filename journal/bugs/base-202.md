# base-202: viewers who share nothing came back late to a restarted origin

**Found by** an independent test of the base, on real processes.

**How it showed.** Forty such viewers lost segments to a restart that took 5 s of a delay of 8.

**Cause.** A viewer that hears nobody keeps its silent parent, in case its own link has stalled. Only a tracker's answer ends that doubt, and its Hellos had backed off to 4 s apart.

**Fix.** A child of the origin that hears nobody does not back off (`core/peer/visit/client.go`). The origin has at most 400 children, so that load is bounded.

**Test.** `TestSimulatedViewersWhoHearNobodyAreSoonBackWithARestartedOrigin`.
