# Every rule of the viewer, switched off in turn

**Decided.** Of 155 rules, 25 are gone, because no test, simulation or explorer run noticed their loss, alone or together. Each of the rest has a test that fails without it.
We deleted 29 (c63561b), and put four back. One part now gives the verdict on congestion, from requests alone: slow handshakes no longer count.

**Problem.** Most rules were added for one failing seed, on a design that has since changed. Nobody knew which still did anything: 95 of the 155 could be switched off with every test passing.

**Method.** Those 95 were each run through ten scenarios of 150 to 300 viewers, on both wires, and 400 explorer seeds. Runs that small cannot see one viewer in 10,000, so the candidates then
went in groups through 16 scenarios of 600 to 2,000, and 800 seeds. A group that was noticed was split, or kept whole. [The runs](runs/rule-ablation.md) list every rule.

| group switched off | explorer failures in 800 (11 with none off) | noticed by | verdict |
| --- | --- | --- | --- |
| Other evidence of a choke: slow handshakes, stuck requests, one witness alone; and seven refinements | 13 | one late skip, for want of waking playout on a piece | 9 of 10 deleted |
| Limits on handshakes | 18 | the explorer | 1 of 4 deleted |
| Estimates around a request | 13 | tight meshes lose 0.024 to 0.037, all for want of finishing a layer that is under way | 4 of 11 deleted |
| Rescue, and the scheduler's exchanges | 18 | 5 viewers under 99% in `rtc-overload`; `rtc-low-delay` loses 0.012 | kept |
| Giving up layers early | 14 | one late skip, which no single rule brought back | 3 of 4 deleted |
| Whom to keep, and to take | 10 | `island` loses 0.015; 2 under 99% in `rtc-match-day` | 6 of 9 deleted |
| Samples of the tide, and admission's refinements | 12 | first pictures 0.09 s later | 3 of 7 deleted |
| Counting on newcomers | 9 | `rtc-overload` loses 0.012 | kept |

Three more were only exceptions to those, or parts of them. Some rules stay on thin evidence, such as one viewer under 99% in one run, which may be chance: where we could not tell, we kept.

**A rule that costs.** Without the head start of the origin's long-standing children, tight meshes of 1,500 gain 0.009 to 0.022 and switch less often. It stays, since
[a weak origin loses more without it](quality-selection.md). It touches only those few children, so the cost should fade in a larger audience.

**Three went back.** The next 2,000 explorer seeds had a late skip, behind an uplink cut to 35 kbps with segments of 250 ms, which none of our scenarios had. In [runs made to be like it](../scenarios/extra/cut-uplinks.toml), 8 of 80 had one, against none before.
Stuck requests, caution after one witness and allowing for the download's queue each seemed to help, but with all three back 11 of 200 still failed. [The real fault](pause-detection.md) was elsewhere, and older. We left the three in.
An ablation shows only what its scenarios contain.

**A fourth went back when the audit failed.** The retreat to the base when many parents go quiet guards a small mesh that loses its fast viewers just as a poor crowd comes. It returned simpler, and sooner:
it used to wait for a base that was late. Simulated, 96 runs of `scenarios/extra/audit-crowd.toml`, on seeds from 1001 after tuning on seeds from 1:

| retreat from desertion | base missed | viewers under 99%, a run |
| --- | --- | --- |
| none | 1.54% | 6.0 |
| once some base is missing at 0.4 of the delay, as it was | 1.19% | 4.7 |
| at 0.25 | 0.71% | 1.3 |
| **at once** | **0.68%** | **0.9** |

It costs 0.005 of efficiency there, and changes no figure of four large scenarios at 1,500 viewers. On the tuning seeds, letting the tide fall faster gave 0.74%, and more deference from newcomers 0.91%. Both touch every run, so they were left, in a working tree.

**Wrong guesses.** We expected that retreat to guard `fast-exodus`, and counting a viewer's own download queue to guard `narrow`. Neither moved.
We expected "finish the layer that is under way" to be idle, and it is worth 0.03 to 0.05 in a tight mesh.

**Found on the way.** A queued viewer takes no samples, so if no parent's vote was credible it kept its own for ever, and stayed queued in a mesh with room (explorer seed 3000744). Its own vote
now has to pass the same test.
