# PRIME, min-cost flow and CoolStreaming

**Decided.** From PRIME we take children in proportion to upload, and distinct blocks for the origin's children. From flow scheduling we take one
priority for each block, matched greedily. From CoolStreaming we take that holdings alone decide who sends what. All three also run on this mesh, as
`--scheduler prime`, `flow` and `rarest`. Well tuned they are good: the default leads the best by 0.025 on `cup-final` and 0.10 on `herd`, and much of
that lead is not scheduling at all.

Only the papers' abstracts could be had, so **every detail is from memory**. [The results](runs/published-schedulers.md) list the guesses and
the tuning.

## How they did

    layermesh sim SCENARIO --viewers 2000 --seed 11 --scheduler NAME      # at 6b3b220

Simulated efficiency, with the viewers under 99% of the base in brackets. It is one seed, and like runs differed by 0.01 to 0.03, so do not rank the
three by it.

| scheduler | cup-final | herd | base-only | herd: upload idle / blocks in unfinished layers |
| --- | --- | --- | --- | --- |
| default | **0.935** (0) | **0.930** (0) | 0.723 (0) | 0.9% / 0.1% |
| rarest | 0.900 (11) | 0.833 (1) | 0.730 (1) | 4.9% / 6.3% |
| prime | 0.910 (2) | 0.827 (0) | **0.732** (0) | 7.0% / 5.0% |
| flow | 0.876 (1) | 0.803 (0) | 0.731 (3) | 8.9% / 5.4% |
| rarest+tide | 0.914 (21) | 0.891 (0) | 0.722 (0) | 5.5% / 0.4% |
| prime+tide | 0.924 (4) | 0.899 (0) | 0.721 (0) | 4.6% / 0.5% |
| flow+tide | 0.919 (34) | 0.849 (0) | 0.721 (0) | 6.5% / 3.2% |
| prime+even | 0.432 (1312) | 0.381 (1040) | 0.300 (2066) | 41.2% / 28.2% |

- The default **trails by 0.01 on `base-only`**, where it takes no second layer so as to keep room for newcomers.
- `+tide` lends a design our choice of layers and admission. That closes 35 to 70% of the gap on `herd`.
- `+even` gives everyone as many children, by a crude cap, and the mesh collapses, with violations. PRIME's condition matters more than any order of
  requests.

## What we took

| from | idea | here |
| --- | --- | --- |
| PRIME (Magharei and Rejaie, 2007 and 2009) | Bandwidth-degree condition: every link has the same rate | **Taken** for senders. Nobody is told that rate: a viewer invites children while its share is above its parents' |
| | Parents in proportion to download | Left. Upload is what is scarce, and a slow download asks more slowly |
| | Distinct parts to the source's children | **Taken**: the least offered piece next, to one child at a time |
| | Diffusion down trees, then swarming between them | **Taken** as a slope: a rare piece ranks highest while young, and a common one rises with age |
| | Reports and requests once an interval | Left. Each level of the tree would cost an interval of seconds |
| | Quality from one's own parents' bandwidth | Left. It suits independent descriptions; a layer that only some take arrives in part, and is wasted |
| Min-cost flow (Zhang, Xiong, Zhang, Sun and Yang, 2006 to 2009) | One priority from rarity, urgency and layer | **Taken**, with gentle slopes for its powers of ten |
| | The receiver matches blocks to links | **Taken** greedily: each block in turn, to the parent that should deliver soonest |
| | The exact solution | Left, but kept as a test. Greedy gets about 98% of it, and asks again 125 ms later. The flow is blind to *when* a block arrives |
| | Capacity guessed from the past; periods | Left. Parents say how long their queue is, and refuse what has waited |
| | Senders serve in order of arrival | Left. The priority travels with the request, so a parent chooses among its children |
| CoolStreaming (Zhang, Liu, Li and Yum, 2005) | Holdings decide, and the rarest go first | **Taken**, but not rarity as the only rule, always the fastest supplier, or an even degree |

## Greedy against the optimum

`go test -v -run Greedy ./internal/lab/published` also solves each of the default's rounds exactly. That grades the matching, and not the priorities.
No well-kept Go library for min-cost flow turned up, and none is needed: costs lie on one rank of edges, so augmenting in order of priority is exact.
The solver is checked against every assignment of 3,000 small rounds.

| rounds | total priority, of the optimum | rounds solved perfectly | the test's floor |
| --- | --- | --- | --- |
| 4,884 at random, short of slots | 0.987 | 64% | 0.95 |
| 12,677 from a 60-viewer simulation | 0.980 | 80% | 0.97 |

## Wrong guesses

- *That lower layers should go first.* Any real weight on layer pinned all three near 0.78 to 0.81 on `cup-final`, which is four layers: the fifth got
  what was left, too late to finish. So `flow`'s θ only breaks ties, and the others have none outside PRIME's playing window.
- *A fault of ours, not theirs.* The first runs on seed 11 had 47 to 94 viewers under 99%, nearly all with slow downloads, which we paced by a cruder
  budget than the default's (285d961). They now share its budget. That was checked on seeds 1 and 2, and seed 11 run again.
