# sec-61: Liars could keep an outage's whole backlog from the audience

**Found by** a model's independent test of the mend to [base-10](base-10.md), which caused it.

**How it showed.** Twelve viewers, a 12 Mbps origin, and 100 liars who came after them, claim all of the base and pass none of it on. With outages of 1.5 s to 5 s in each 15,
the audience had 73% to 93% of its pictures, on three seeds. Before 4e17593 it had them all. Thirty liars took nothing.

**Cause.** That commit stopped owing a backlog to the children who came first. That debt is what keeps the base from depending on an honest child's turns.

**Mended.** A backlog is owed again to the children who stayed through the outage, but for a base with under 0.7 s to go, which has no time to spread. The audience has all of its pictures, on seeds 0 to 23 of the test.

**Tried, and not kept.** Owing it to those who have only just come back, too, left viewers under 99% on 4 of 32 seeds of `long-outage`, where none had. One does now, with the mends of [test-7](test-7.md#seeds-27-to-65).
Owing a block only once it had four offers still lost a segment now and then.

**Left.** After a restart nobody has stayed, so liars who then win most of the places can probably still take the backlog. That was not run, and is a case of [sec-34](sec-34.md). Honest children do not stay through a freeze of the origin, which was [sec-62](sec-62.md).

**Test.** `TestLiarsCannotKeepAnOutagesBacklogFromTheAudience`.
