# Does a group lose nothing that it acknowledged, when real disks lose power?

**The question**, written before the run. The ledger's model test and the audit lose unsynced writes, but on disks of our own making. Killing a process on one
machine keeps the kernel's cache. Only separate machines whose power can be cut show that the syncs are the right ones on a real file system.

**The plan.** Three members and one client, of one core each. `internal/lab/audit/readback` feeds segments of 250 ms at a delay of 30 s, with no receipts, and
never hands one over again. Fifteen seconds after each, it reads every layer back from every member. All three members lose power together, at random moments,
and so does one alone. A build with its files' syncs taken out goes through the same cuts first, to show that the check can fail.

Rehearsed on one machine with SIGKILL: 121 segments, two outages, none lost.
