# Asking the children

**Problem.** The origin cannot see the mesh. It [guessed](seeding.md) that a block had spread when a child declined it, and four constants had
grown up around that guess. Of 6,000 seeds of [the explorer](fault-explorer.md), 27 failed at 305229b, and tracing them showed the guess going wrong in three ways.

- Liars who share among themselves decline too. In seed 1175 about half of all blocks were lost so, and in 3462 the mesh went dark for good.
- A decline says nothing of the other children. In seed 869 the origin used 35% of its upload while its own children missed the base.
- A child was doubted only as the first to take a block, which is too few verdicts to find a liar by.

With only two copies and a tenth of the audience hostile (`scenarios/extra/thin.toml`), efficiency was 0.12 to 0.48, and we had written that off as the price of a weak origin.

**The design that avoids it.** Each child knows what it cannot find, so it says so: a message four times a second, from at most 400 viewers, to a node whose download is idle.
A count over all of them cannot be swayed by a few. It also says whom to send the block to, and whom to doubt: whoever was offered what the others lack.
The viewer still pulls. A need only earns an offer.

| efficiency | 305229b | 7e84d29 | seeds |
| --- | --- | --- | --- |
| `thin` | 0.122, 0.131, 0.118 | 0.822, 0.857, 0.818 | 7 to 9, not tuned on |
| `cup-final`, short, with 1,500 viewers and an origin of 6 Mbit/s | 0.883, 0.866, 0.869 | 0.933, 0.934, 0.931 | the same |
| switches a minute, in that | 9.0 | 0.3 | |

With the usual 60 Mbit/s, the named scenarios at 10,000 viewers [hardly moved](../docs/results.md#the-targets): thirteen copies forgive a bad guess.

## Whom to doubt

| a child's doubt follows | `thin`, seeds 4 to 6 | failed, of 66 hard runs | |
| --- | --- | --- | --- |
| how far the lack of its blocks exceeds the usual (014f21f) | 0.49 | 20 | A liar who is offered everything sets the usual, and so is never doubted. |
| **the lack itself** (7fe0c6c) | 0.33 | 12 | In a large mesh all are lacked at first, so all are doubted alike, which does no harm. |

We chose by the base. Both figures for `thin` are low because both commits had the second wrong turn below; without it, an earlier form of each gave 0.84 and 0.81.
Counting what a child was *offered*, and not what it took, also catches those who have vanished (19 and 13 of 96 hard runs failed).

## Wrong turns

- **The old verdict was doing a second job.** Without it, `base-only` at 1,000 viewers fell from 0.81 to 0.78. We guessed that fast children were getting too little, and
  favouring them made it 0.76. The reverse was true. The few who want the second layer are the only ones who can pass it on, and the old doubt had, by accident, kept the base away from them.
  That is now a rule of its own (`rareRelief`), and gives 0.815.
- **Holding back the upper layers' first copies while the base is late** (`lateHandicap`, 1a9747e) mended one seed of the explorer, and we kept it without running `thin` again.
  It had cost that 0.24 (0.59 against 0.83, on four seeds), which we saw only when measuring something else.
- Telling children of a manifest only once the base had left, and starting a new child at the others' mean doubt: no gain (9 and 11 of 162 hard runs failed without them, and 10 with). Never committed.

## Lies

An independent reader found that the first form let a need decide who got a *young* block. One liar in twelve then took 54% of a small origin's blocks, and with a tenth of
the audience lying, efficiency fell from 0.84 to between 0.53 and 0.76. Needs now count only once a block is ripe, and not from a child that already takes one and a half shares. By the reader's
measure of that fix, the same attack gives 0.83 to 0.84.

**Left.** A second reader [measured the rest](independent-check.md), at an origin that can send two copies. Claiming the late base no longer costs upper blocks, but five liars in twelve keep 26 base
blocks in 60 from the honest children, and only 2 if they claim nothing. Three who pass nothing on keep 28 upper blocks in 120, where before there were needs they kept 11.
In those scripts, though, the honest children never say what they need, as real ones do. We ran 86 segments both ways, with five liars who claim all of the base:

| blocks that reached no honest child | base, of 258 | upper, of 516 |
| --- | --- | --- |
| the honest say nothing | 103 | 203 |
| they say what none of them has | **0** | 65, and none if the liars claim nothing |

We concluded that the lie costs only upper blocks, and changed nothing. But that 0 is of one seed. A second reader tried 30 others, and
[on 13 a base block was lost](independent-check.md#from-4410f7e-to-17fc90c), nearly always in the first 13 segments.

## A base block that liars have swallowed

**Why it was lost.** Before doubt is learnt, a block's first three copies may all go to liars. A trace showed what came next: nothing.
Nine children of twelve needed the block, and it was not offered again. A lost block with three copies ranked behind any late one with fewer than six, and the liars
always had such a one to claim. So the block that nobody had waited behind those that everybody had.

**What we chose.** A base block that is still lost after three copies goes to one child after another, without the usual half second between, until it is no longer lost or has been offered
eight times (be85a1e). That let seven liars make *other* blocks seem swallowed, and so hold up a block with a single copy, which the five honest were too few to call lost. So a late block of
the base with one copy now counts as lost if a tenth need it (6761521).

These are the base blocks that no honest child had by half of their delay, in 100 s on each of 100 seeds that we did not tune on, of about 29,000. The *sly* claim all of the base but what they swallowed.

| liars, of 12 | before | the first rule | **both** | upper blocks that no honest child got, of 516 a run: before, and with both |
| --- | --- | --- | --- | --- |
| 5 who claim all of the base | 51, on 40 seeds | 0 | 0 | 57, 56 |
| 6 | 130, on 78 | 0 | 0 | 87, 87 |
| 7 | 1,632, on all | 17 | 17, each there with 2.5 s left | 104, **226** |
| 5 who are sly | 7 | 0 | 0 | 68, 67 |
| 6 | 16 | 0 | 0 | 118, 118 |
| 7 | 20 | **559** | 1, there with 3.5 s left | 167, 139 |

`TestFalseNeedsCannotKeepTheBaseFromChildrenWhoSayWhatTheyLack` now tells all six stories, each on 32 seeds. It allows no such block from five or six liars, and from seven none with under 2 s left.

| tried on 60 seeds, and never committed | blocks lost to 6 liars who claim all of the base |
| --- | --- |
| nothing | 80 |
| a lost block ranks no worse than a late one with as many copies | 66 |
| it goes first, but still only every half second | 1 |
| it goes without a pause, but behind the other layers' first copies | 2 |
| it goes first, and its offers double after each half second | 0, but 150 to seven liars, where the rule above lost 7 |

**What it costs.** Nothing at a large origin: `cup-final`, `base-only` and `hostile` at 500 viewers gave the same records to the byte (seed 1).
`thin` went from 0.832 and 0.850 to 0.841 and 0.850 (seeds 7 and 8). The explorer's seeds 1 to 2,000 are clean. We feared for its seed 296, which [a like idea had ruined](places.md). That scenario, on
seeds 1 to 100, left someone under 99% of the base in 20 runs before and 14 after, which may be chance.

**Left.** The test takes a block that one honest child has to be within reach of all, which is kinder than a mesh. Eight liars could swallow every offer that the rule makes. Liars who are over 40% of a small
origin's children can call on it falsely, at the cost of upper blocks. And an honest child that can reach nobody but a small origin may take over a share and a half, and so go unheard.

## What only 200,000 showed

With needs, `hostile` still gave 0.858 at 10,000 viewers (7b99acb, seed 1). But at 200,000 it gave **0.600** (7e84d29), down from 0.818. Twice, everyone fell to the base for half a minute.

Our first guess was that a deep mesh is always late with the base, and so drew the origin's upload into rescues. But a small mesh with a delay of 4.5 s lost nothing, and nor did any
of six variants. The clue was the timing: each collapse came 40 s after arrivals stopped. The tracker refers six viewers a second to the origin, out of those who say Hello. Once the
audience is in, the honest say it 200 times a second in all, and ten thousand shunned flooders every few seconds each. So, we infer, they get nearly every place, and a count of children is
then a count of liars. The old guess had survived that, though it is probably why `hostile` lost a layer now and then at that size.

A stand-in has the same ratio: 2,000 viewers, no halftime, and `returnRate=2,exile=time.Second`. It shows the takeover, though not the collapse.

| the tracker considers a viewer for the origin | honest children, of 90, after 90 s | efficiency, on two seeds | at 200,000 |
| --- | --- | --- | --- |
| at every Hello | 53 | 0.848 | 0.600 |
| **once in each round of appointments** (715f514) | 82 | 0.856 | 0.856 |

In a small audience a round takes no time, so nothing changes there. It is a thin defence: a reviewer [got round it](independent-check.md) by reconnecting, and by claiming a feeble upload
between tries, so the figure holds only against liars who do not adapt. It also slows the recovery when 99% of a large audience leaves at once (0.77 to 0.73 of the base on time).
[The origin now defends its places itself](places.md).
