# Mechanisms that moved no score

**Decided.** Judge a mechanism by *near misses* as well as by the score: each second, how many segments in a row has each viewer's base whole? None or
one is rare enough to matter, and common enough to measure. By that and by the fault explorer, all six mechanisms in doubt stay. The same count put
release 0.1's floor at a cover of **about 1.13**.

**Problem.** Six mechanisms moved no figure when switched off, and a small run has no skips either way. We had kept them for fear of 200,000.

The runs are short forms at 1,500 viewers, on seed 1. *Tight* is 2,000 viewers at a cover of 1.19, with a 1.6 Mbit/s origin and admission off.

| without | efficiency | near misses | verdict |
| --- | --- | --- | --- |
| holders' speed in rarity | -0.003 to +0.001 | fewer, when tight | removed, and put back for roomy meshes (22722d7) |
| aiming lower after a miss | -0.002 to 0 | the same | removed, and put back: see below |
| lower layers first | -0.004 to +0.001 | 106 against 19 in `rough` | kept |
| a penalty on further copies | 0.002 to 0.004 lower, in all four scenarios | mixed | kept |
| rescuing the base | the same | 42 with nothing whole against 0, when tight | kept |
| the retreat in trouble | the same | the same | kept: see below |

Four scenarios cannot show everything. Holders' speed turned out to be worth 0.005 in `hostile`, at 3,000 viewers. Without aiming lower after a miss,
three seeds of the [fault explorer](fault-explorer.md) failed, so it is back (690b52e); and the explorer's fixes came to rely on the retreat while we
were deleting it.

**Tuning a tight mesh.** The same count showed what makes the base late when there is little to spare. Each row changes one constant in *tight*.

| | age of the older requests, in delays | at most one segment whole |
| --- | --- | --- |
| as it was | 0.444 | 246 |
| twice the adverts | 0.412 | 165 |
| half the wait at a parent | 0.435 | 129 |
| blocks of three packets, not four | 0.411 | 82 |
| 13 parents, not 7 (and one or two for the supply) | 0.474 | 330 |
| twice the depth of requests on a link | 0.482 | 1,246 |

We took half as many adverts again, and a shorter wait for children that take only the base; for all layers it cost `cup-final` 0.003. Smaller blocks
lost their gain at a cover of 1.15, where their headers tell. At 1.13 the mesh collapsed, unless it had five parents or asked twice only for a base
that was four fifths whole. We took nearly the second, three quarters, since fewer parents are a risk when they leave. Together, at 1.15, these cut
the near misses from 2,301 to 172.

At 1.13, headers take 7.5% of upload, control 2% and handshakes 2%. Going nearer to 1.0 needs fewer messages for each block, which [standing
requests](pull-versus-push.md#standing-requests) turned out not to give.

## The seeder, the server, the pacer and the tracker

Each of 66 rules in those four packages was switched off in turn. Their own tests missed 34, and each of those now has a test that fails without it. None was
deleted: the new tests show that a rule does what it says, and the 34 have not been tried one by one in the explorer, which could show that some are not needed.
