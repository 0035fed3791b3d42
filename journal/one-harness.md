# One harness for real processes

**Decided.** `lab/rig` starts and ends processes, sets up groups, asks admin ports, reads viewers' lines, opens browsers, and makes namespaces, shaped links and
counters. The audit, the tests in `lab/e2e` and `demo --members` stand on it. It imports nothing else of the module, and `lab/tidy` holds it and the audit to that.

**The problem.** The audit, `lab/e2e`, `lab/failover`, the rolling upgrade and the demo had five ways to start a process, four to set up a group, four to read
`watch --json`, four to launch a browser and five guards of an empty namespace. They had drifted: the failover tests did not notice a process that died by itself.

**The options.**

| | why, or why not |
| --- | --- |
| Make every test a plan of the audit | Tests of tickets, ladders and scores need the product's code, which the audit may not import. `make test` would need root. |
| Let the rig use the product's clients and types | It is shorter, but the checker would share the product's mistakes. |
| A rig that knows only commands, files and HTTP | Chosen. It costs a second description of the lines of `watch --json`, which now checks their names. |

**The wrong guess** was that the total would fall. It was 12,146 lines of Go and is 12,151, counting `lab/cable`, the rolling upgrade and the demo's command on both sides.
Each copy had been small and bare, and the rig's 771 lines are what they came to together. The rest is plans, the checker, the stranger and tests.

No test could go. The audit's `leaders` has the faults of `make test-failover`, but with 8 viewers for 60, once for ten times, and no Chromium. `make test` cannot run the audit, so its tests of
kills and tickets stay too.

The audit's hosts are now entered with `nsenter`, as the tests' homes were, so they share its mounts. Under `ip netns exec` each process had a copy.
