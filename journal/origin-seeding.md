# How the origin seeds

The order of offers below is superseded by [one order of blocks](one-order-of-blocks.md). Needs and doubt remain.

**Decided.** The origin offers each block to one child at a time, the least spread first, as fast as its uplink drains. Its children tell it four
times a second which blocks they **need** and cannot find. It offers those again, and *doubts* whoever was offered what the others lack. A count over
all children cannot be swayed by a few, and a need earns only an offer.

**Problem.** The origin can send about thirteen copies of a block, or three on a weak link, and cannot see the mesh. If all copies of a base block go
to viewers who pass nothing on, that second is lost to everyone.

## When to offer a block again

| after the first offers | result |
| --- | --- |
| at 40% of the delay, offer everything to every child (a2e34a1) | A trap. Once the mesh was a little late, children took it all, the origin had no room for new offers, and so every segment was that late. On `rough` no block arrived anywhere for 3.5 s. |
| offer each block once more, twice (41f8d2b to ec89b07) | Fine with thirteen copies. With 1.5, `cup-final` fell to 0.69: a declined offer counted as a copy, and second offers were taken by children who had other sources. |
| count copies sent; offer once more | 0.86 with 1.5 copies, on the short form. But with two copies and a tenth hostile, some base block of nearly every segment was swallowed twice, and 39% of the base was played. |
| go on offering until a child declines (c717c28) | 0.90; and 100% of the base in that hostile case. With four copies it rose from 0.75 to 0.83. |
| until two decline, [then three](fault-explorer.md#what-it-found), for the base; two for the rest (7dcf32f) | [A little better](runs/origin-seeding.md#a-second-decline). But `scenarios/extra/thin.toml`, with two copies and a tenth hostile, scored 0.12 to 0.48 (earlier, 0.2 to 0.3), which we wrote off as the price of a weak origin. |
| **children say what they need** (1a9747e) | Below. Four constants had grown round the old guess. This is one message, from at most 400 viewers to a node whose download is idle. |

**A wrong guess** was that a decline cannot be faked. Of 6,000 seeds of [the explorer](fault-explorer.md), 27 failed at 305229b, and showed three
faults. Liars who share among themselves decline too: seed 1175 lost about half of all blocks so, and 3462 went dark for good. A decline says nothing
of other children: in seed 869 the origin used 35% of its upload while they missed the base. And doubting only a block's first taker gives too few
verdicts.

| efficiency | 305229b | 7e84d29 | seeds |
| --- | --- | --- | --- |
| `thin` | 0.122, 0.131, 0.118 | 0.822, 0.857, 0.818 | 7 to 9, not tuned on |
| `cup-final`, short, with 1,500 viewers and an origin of 6 Mbit/s | 0.883, 0.866, 0.869 | 0.933, 0.934, 0.931 | the same |
| switches a minute, in that | 9.0 | 0.3 | |

With the usual 60 Mbit/s, the named scenarios at 10,000 hardly moved: thirteen copies forgive a bad guess. In a tight mesh, 90 children each got every
base block and could pass it on only once, so the origin now keeps enough children to want 2.6 times its upload.

## Whom to doubt

| a child's doubt follows | `thin`, seeds 4 to 6 | failed, of 66 hard runs | |
| --- | --- | --- | --- |
| how far the lack of its blocks exceeds the usual (014f21f) | 0.49 | 20 | A liar who is offered everything sets the usual, and so is never doubted. |
| **the lack itself** (7fe0c6c) | 0.33 | 12 | In a large mesh all are lacked at first, so all are doubted alike, which does no harm. |

We chose by the base. Both figures for `thin` include the `lateHandicap` below; without it, earlier forms gave 0.84 and 0.81. Counting what a child
was *offered*, not what it took, also catches the vanished (19 and 13 of 96 hard runs failed).

## When the origin is behind

After an outage, "least spread first" gave the newest top layer the same claim as a base block that a liar had swallowed. Since 3d7e865 and dddc8c6:

- A base block's first copy, and offers until it has three, go before other layers. One still being taken at 45% of its life is offered to several
  children at once (81 to 62 of 237 hard runs failed). What is spare goes to the lowest layer.
- An offer is charged by how often its piece has been taken, since sure declines had left a third of a small uplink idle. A block sent twice to one
  child is one copy.
- A child that made way cannot displace another for a minute. Liars are shunned elsewhere and so return most: twelve held twelve of eighteen places.

| at 1,000 viewers, seed 1 | 3545051 | 690b52e, with the other changes between |
| --- | --- | --- |
| `cup-final` with an origin of 6 Mbit/s: efficiency, and its worst 10 s | 0.920, 0.807 | 0.924, 0.863 |
| `hostile` with one of 8 Mbit/s: efficiency | 0.165 | 0.288 |

## False needs

At first a need decided who got a *young* block. A reviewing model's one liar in twelve took 54% of a small origin's blocks, and a tenth lying took
efficiency from 0.84 to between 0.53 and 0.76. Needs now count only once a block is ripe, and not from a child that takes one and a half shares. The
same attack gives 0.83 to 0.84.

**We then wrongly concluded** that the lie costs only upper blocks, from [one seed](runs/origin-seeding.md#false-needs). On 13 of 30 others a
base block was lost, nearly always in the first 13 segments, before doubt is learnt. Its first three copies had gone to liars, and though nine
children of twelve needed it, it ranked behind any late block with fewer than six, which the liars always claimed.

So a base block still lost after three copies goes to one child after another, without the usual half second between, up to eight offers (be85a1e).
Seven liars could then make *other* blocks seem lost, so a late base block with one copy counts as lost if a tenth need it (6761521).

These are the base blocks that no honest child had by half of their delay, in 100 s on each of 100 seeds that we did not tune on, of about 29,000. The
*sly* claim all of the base but what they swallowed.

| liars, of 12 | before | the first rule | **both** | upper blocks that no honest child got, of 516 a run: before, and with both |
| --- | --- | --- | --- | --- |
| 5 who claim all of the base | 51, on 40 seeds | 0 | 0 | 57, 56 |
| 6 | 130, on 78 | 0 | 0 | 87, 87 |
| 7 | 1,632, on all | 17 | 17, each there with 2.5 s left | 104, **226** |
| 5 who are sly | 7 | 0 | 0 | 68, 67 |
| 6 | 16 | 0 | 0 | 118, 118 |
| 7 | 20 | **559** | 1, there with 3.5 s left | 167, 139 |

| tried on 60 seeds, and never committed | blocks lost to 6 liars who claim all of the base |
| --- | --- |
| nothing | 80 |
| a lost block ranks no worse than a late one with as many copies | 66 |
| it goes first, but still only every half second | 1 |
| it goes without a pause, but behind the other layers' first copies | 2 |
| it goes first, and its offers double after each half second | 0, but 150 to seven liars, where the rule above lost 7 |

`TestFalseNeedsCannotKeepTheBaseFromChildrenWhoSayWhatTheyLack` runs all six cases on 32 seeds. It allows no such block from five or six liars, and
from seven none with under 2 s left. The rule [cost nothing that we could measure](runs/origin-seeding.md#what-the-rule-for-lost-blocks-cost).

**Left.** The test takes a block that one honest child has to be within reach of all, which is kinder than a mesh. Eight liars could swallow every
offer that the rule makes. Liars who are over 40% of a small origin's children can call on it falsely, at the cost of upper blocks. And an honest
child that can reach nobody but a small origin may take over a share and a half, and so go unheard.

## Other wrong turns

- *Sending every base block twice before anything else* (3d7e865). An origin of two copies never offered again, so a block that went to two liars was
  lost (seed 1992, now in `make test`).
- *That `base-only` at 1,000 fell from 0.81 to 0.78 with needs because fast children got too little.* Favouring them gave 0.76. The few who want the
  second layer must be spared the base, as the old doubt had done by accident. As a rule of its own (`rareRelief`) that gives 0.815.
- *Holding back upper layers' first copies while the base is late* (`lateHandicap`, 1a9747e) mended one seed. We kept it without running `thin`, which
  it cost 0.24 (0.59 against 0.83, on four seeds).
- *Advertising a manifest only once the base had left; starting a new child at the mean doubt.* No gain: 9 and 11 of 162 hard runs failed without
  them, and 10 with. Never committed.
