# Past runs

These are the runs behind [the journal's](../README.md) decisions, including the worse ones. Each figure belongs to the commit that it
names. [docs/results.md](../../docs/results.md) has the current figures.

| file | kind | runs of |
| --- | --- | --- |
| [real-webrtc](real-webrtc.md) | real | hundreds of native viewers and browsers, on 30 machines |
| [promises](promises.md) | real | the check of every promise, before and after the fixes of 0.2 |
| [check-0.5](check-0.5.md) | real | the independent check of that release, and its new plans |
| [audit](audit.md) | real | `make audit`, while it had one plan |
| [loader](loader.md) | real | the race for CDN bytes, and three players with and without the loader |
| [p2p-media-loader](p2p-media-loader.md) | real | release 0.1's comparison in browsers, and the search for the rival's best settings |
| [consent](consent.md) | real, simulated | what a tab sends without consent, and what refusals cost the mesh |
| [machines](machines.md) | emulated, simulated | release 0.1 on rented machines, up to 200,000 viewers |
| [swarm](swarm.md) | emulated | the swarm on one machine |
| [release-0.1](release-0.1.md) | all three | that release's targets, delays, ablations and soak |
| [release-0.2](release-0.2.md) | simulated and real | that release's results, and those on the way to 0.3 |
| [fault-explorer](fault-explorer.md) | simulated | random faults: every count, and the seeds that still failed |
| [rule-ablation](rule-ablation.md) | simulated | each rule of the viewer, switched off |
| [admission](admission.md) | simulated | the lowest cover, and stand-ins for 200,000 |
| [origin-seeding](origin-seeding.md) | simulated | a weak origin among liars |
| [pauses-and-clock](pauses-and-clock.md) | simulated | skips behind failing links, and guesses at the time |
| [published-schedulers](published-schedulers.md) | simulated | the tuning of PRIME, min-cost flow and rarest-first |
| [standing-requests](standing-requests.md) | simulated | a kind of push that lost |
| [audit-findings](audit-findings.md) | mostly simulated | attacks written by models that had not written the code |
| [test-reviews](test-reviews.md) | | changed tests, each checked by a model that did not write the change |
| [outside-checks](outside-checks.md) | real | the promises, tried on 47688dc1 by models that had not written the code |
| [the-base](the-base.md) | simulated and real | the hardest scenarios for the base, and the explorer's failures by cause |
| [release-0.4](release-0.4.md) | real | that release's failovers, first pictures and exports |
| [release-0.5](release-0.5.md) | simulated and emulated | that release at 200,000 viewers, and against release 0.4 and the baseline |
| [leads-for-0.6](leads-for-0.6.md) | real | what independent tests of 0.6 found, and what is open or has not been run |
| [extra-time](extra-time.md) | simulated | where the time goes with 300,000 viewers three seconds behind live, and what the quicker design gains |
| [release-0.6](release-0.6.md) | simulated and emulated | admission with 100,000 and 200,000 viewers |
| [the-door-after-stalls](the-door-after-stalls.md) | real | every run of `make stalls`, `make rush` and the audit's `rush` while frozen-rush was mended |
