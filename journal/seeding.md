# Seeding, and liars at the origin

**Problem.** The origin can send about thirteen copies of each block, or three on a weak link. Every copy that goes to someone who
does not pass it on is a thirteenth of the mesh's start; and if all of one base block's do, that second is lost to everyone.

The probes described here have since given way to [children saying what they need](needs.md).

**How it offers.** Each block is offered to one child at a time, the least spread first, as fast as the uplink drains. That needs no
count of copies, and gives the whole uplink to the base when nobody wants more. The hard part was what to do about a block that is lost.

| after the first offers | result |
| --- | --- |
| at 40% of the delay, offer everything to every child (a2e34a1) | A trap. Once the mesh was a little late, children took it all, the origin had no room for new offers, and so every segment was that late. On `rough` no block arrived anywhere for 3.5 s. |
| offer each block once more, twice (41f8d2b to ec89b07) | Fine with thirteen copies. With 1.5, `cup-final` fell to 0.69: a declined offer counted as a copy, and second offers were taken by children who had other sources. |
| count copies sent; offer once more | 0.86 with 1.5 copies, on the short form. But with two copies and a tenth hostile, some base block of nearly every segment was swallowed twice, and 39% of the base was played. |
| **go on offering until a child declines** (c717c28) | 0.90; and 100% of the base in that hostile case. With four copies it rose from 0.75 to 0.83. |

A child declines because it has the block already, so a refusal is the one piece of evidence that cannot be had by swallowing.
A base block was offered until two declined, and [now three](fault-explorer.md#from-17-to-9).

**Whom it feeds.** Fast children give the best start, but speed is only a claim. The baseline kept the fastest claimants, and a few
greedy viewers took every place. Three ways out were weighed:

- *Audits*: ask a child to send a block back. We defined the messages (cab5373), and the lab's adversaries simply answered them and served
  nobody else. Removed before they were ever sent.
- *References*: take children whom others name as good parents. Not built: liars can name each other, and the origin would have to dial.
- **Make the claim worth little**, which we chose. It counts by its square root, up to 1.5 copies of the stream, and protects a quarter of the
  places. The rest turn over. A child whose blocks have to be offered again is doubted, and offered less.

**How many.** In a tight mesh, 90 children each got every base block, and could send each on only once. It now keeps enough to want 2.6
times its upload, up to 400, so that each has a few blocks and sends each several times.

**Floods, at any parent.** A greedy viewer asks 96 parents for everything at top priority. Dismissing it only sends it to cost someone else a
handshake, so it is kept, and served nothing. On the short `hostile`, at 1,000 viewers:

| | efficiency |
| --- | --- |
| lower its priority as it asks for more | 0.656 |
| also refuse it outright, and leave its requests out of the tide | 0.772 |
| also notice at once that it has more requests open than it has earned | 0.810 |

In the first, it soaked up all the idle upload and asked for old blocks, so the mesh looked both full and late.

We took the last row to be near the ceiling, until the whole scenario at 10,000 viewers (seed 101) gave 0.775. A flooder was still served
the requests that it had queued before it was noticed, and was forgiven after 30 s, so each new victim was worth two blocks. Dropping that
queue, and never forgiving it, gives 0.850, and the same on seed 102. Records of the three honest audiences that we compared are the same to
the byte, but an honest viewer can lose a link this way ([finding F](independent-check.md)). Forgiving after 30 s would bound that, and
gives 0.836 against 0.849 (3,000 viewers, seed 1). We took the efficiency, and later mended the count instead.

## When the origin is behind

After an outage a small origin has seconds of every layer to send, and "least spread first" gave the top layer of the newest segment
the same claim as a base block that a liar had swallowed. Since 3d7e865 and dddc8c6:

- A base block's first copy, and its probes until it has three, go before any other layer. One still being taken at 45% of its life is
  offered to several children at once (81 to 62 of 237 [hard runs](fault-explorer.md#the-last-44) failed). What is spare goes to the lowest layer first.
- An offer costs its allowance by how often that piece has been taken. Probes that were sure to be declined had left a third of a small uplink idle.
- A block sent twice to one child counts as one copy.
- A child that made way cannot displace another for a minute. Liars are shunned everywhere else, so they go to the tracker most: twelve of
  them held twelve of eighteen places.

| at 1,000 viewers, seed 1 | 3545051 | 690b52e, with the other changes between |
| --- | --- | --- |
| `cup-final` with an origin of 6 Mbit/s: efficiency, and its worst 10 s | 0.920, 0.807 | 0.924, 0.863 |
| `hostile` with one of 8 Mbit/s: efficiency | 0.165 | 0.288 |

**A wrong turn** (3d7e865) was to send every base block twice before anything else. An origin with room for only two copies then never
probed at all, and a block that went to two liars was lost to everyone (seed 1992, which `make test` now runs).

It has since fallen to 0.828 (3,000 viewers, seed 1). Viewers now replace a parent that offers nothing, and so does the flooder, whose core is
ours: without that rule it is 0.843. We kept the rule, since a real attacker would not wait for us to add it. A large mesh has more fresh
victims, and at 200,000 `hostile` gave 0.799, just under its target. Fresh victims turned out [not to be the main cause](price-of-priority.md).

**Left.** With two copies and a tenth hostile, the base gets through but little else does (0.2 to 0.3). Many colluding addresses can still
take the origin's output: see [docs/security.md](../docs/security.md).
