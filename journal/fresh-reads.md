# Fresh reads

**Decided.** A member answers from its own state only after raft's ReadIndex has shown that it is up to date. Every route declares what it needs, in one table.
This supersedes the reads by beacon in [bad-lines-and-stale-answers.md](bad-lines-and-stale-answers.md), which were never released.

## The problem

Writes went through raft, but reads were local, and each handler judged its member's freshness for itself. All the guards went by what the member had lately heard.
That fails after a freeze, when old messages come out of the sockets; after a restart of all, before the first commit; and on a full disk, whose error hid that the member was behind. HEAD had no guard.

## The design

`Ledger.Confirm` asks the leader how far the log is committed, and waits until this member has applied that much. `freshness`, in the origin, then waits for the seeder and the object store to have it too.
Requests share inquiries, of which at most one begins every 5 ms, so a flood of the public port cannot reach the ledger's loop.

| need | routes | if the member cannot confirm |
| --- | --- | --- |
| current, or for the ingest prompt | the programme, summaries, the preview, `GET /ingest/`, relays' reports, the time, the news, rewind, video that is not here | 503, `no-store` |
| candid | `/healthz`, `/state`, `/metrics`, `GET /group` | It answers that it is unwell. The dashboard leaves out the programme. |
| referred | segments, orders, the archive | They go to the group themselves. |
| ageless | the pages, the link, the tracker's socket, signed video that is here | It answers. |

The link is ageless on purpose. An old one leads to the present servers, and a newcomer who has only a severed member's address has no other way to them.

One older rule remains: a member that is a second behind, or has had no majority for a second, sends its viewers elsewhere. That decides who seeds, and no longer what is true.

| not built | why |
| --- | --- |
| A lease | A frozen machine's clock may stop too. |
| Waiting for beacons from a majority | It was built once. It takes up to 200 ms, which is too long for the time and the news. |
| Continuous inquiries in place of that older rule | Every member would let its viewers go during a long election. |

## Cost

A read takes one round trip between members at the leader, and two at a follower. It waits through an election, and is refused after 2 s. Once there has been no majority for a second, it is refused at once. Without that second, a machine that stalled for 400 ms refused orders.
On one busy machine, the median of 300 reads of the programme went from 1.7 ms to 4.0 ms at the leader, and to 6.3 ms at a follower. That is one run of each.

## What failed

The first version answered no read at all. Members check that each entry in a message can be applied, and raft carries a read's context as an entry.
