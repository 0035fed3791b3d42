# Does a group lose nothing that it acknowledged, when real disks lose power?

**The question**, written before the run. The ledger's model test and the audit lose unsynced writes, but on disks of our own making. Killing a process on one
machine keeps the kernel's cache. Only separate machines whose power can be cut show that the syncs are the right ones on a real file system.

**The plan.** Three members and one client, of one core each. `internal/lab/audit/readback` feeds segments of 250 ms at a delay of 30 s, with no receipts, and
never hands one over again. Fifteen seconds after each, it reads every layer back from every member. All three members lose power together, at random moments,
and so does one alone. A build with its files' syncs taken out goes through the same cuts first, to show that the check can fail.

Rehearsed on one machine with SIGKILL: 121 segments, two outages, none lost.

**The answer: it lost nothing.** One run of each build, at f19cbbef, on rented virtual machines with ext4. It took 0.75 core-hours.

| build | power cuts | acknowledged | read back across a cut of all three | numbers out of order | copies missing or wrong |
| --- | --- | --- | --- | --- | --- |
| With no syncs of files | 1 of all three | 81 | 41 | 1: it began again at 1 | 123, which is every copy of those 41 |
| The product | 18 of all three, and 12 of one, for 2 or 3 s each | 2,161 | 1,003 | 0 | 0 |

**What it does not show.** On those machines a cut drops data that was not synced, but any sync saves every earlier create and rename, and no block is half
written. So a missing sync of a folder, or a torn write, is still caught only by the model test. Nobody was watching, and the archive was not read.
