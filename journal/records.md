# Plans, records and scores

**Decided.** Every random draw is made before the run, so the simulator and each host of a swarm deal the same audience. Plays are packed into 8
bytes. The score is computed from what players were handed, and trusts no peer.

**Problem.** The simulator and the swarm must run the same audience, or their figures cannot be compared; and a
record of the main job has 230,000 viewers with up to 240 plays each, which must fit beside the simulation that makes it.

**Every draw is made before the run.** `scenario.Plan` gives each viewer its whole timeline. The alternative, picking an
event's victims when it fires, needs one place that knows who is present, which a swarm of 500 hosts does not have. Presence
depends only on earlier events, so each host can work it out alone. To keep the plan the same everywhere, times and rates are
whole milliseconds and kbit/s, fused multiply-adds are ruled out, and a test pins a checksum (so far run only on amd64). Classes are dealt in exact
proportion and then shuffled: drawn independently, `herd` at 2,000 viewers would have 40 ± 6 fast ones, and the seed
would matter more than the scheduler.

**Plays are packed.** As structs they take 24 bytes each; as differences from the play before, 8. The packing assumes
nothing about order or checksums, since a record must be able to hold a mistake. Large files are gzipped in batches of a fixed
number of lines, so the work spreads over all cores and the bytes do not depend on how many there are.

Measured on a made-up record of `cup-final` at full size, on a busy machine, one run each:

    GOMAXPROCS=8 go test -run '^$' -bench . -benchtime 1x ./internal/lab/score ./internal/lab/scenario

| | |
| --- | --- |
| the record in memory | 413 MiB |
| scoring it | 1.2 s |
| writing it | 5.7 s |
| reading it back | 6.0 s |
| planning `million` | 2.1 s |

**The score trusts no peer.** It is computed from what the harness saw players being handed, and tests break each promise
in a faultless record to see it caught. Checked against a second scorer on three simulated runs and a made-up one of full size, every figure
agrees to six digits. At first the figures for the slow half and the fast tenth did not, by up to 1%: with rates in whole
kbit/s some viewers tie at the boundary, and a stable sort put different ones on each side. Those figures are no finer than that.

**Charts are drawn by hand.** They are lines, areas and bars, in under 400 lines. A script library would keep a
chart from being a file that a Markdown page can show, and the report from being checked without a browser.
