# A share of the lanes

**Decided.** Reach is a child's own word, so it orders lanes, and wins no more of them.

- A viewer grants a child an equal share of its lanes, or two. Once it is full, it takes back what a child has beyond that.
- At the origin, no claim wins a child over two shares of the roots. Of each stripe's roots, one is drawn without regard to speed or reach.

**Problem.** No simulated viewer lied about reach. `overreach` does: it subscribes wherever it can, claims 255 for every stripe, takes every lane, and serves nothing.
It held three to six of the six stripes at each parent that it fed on. Four shares were allowed, and a share grew as it starved the other children. It was a root of all eleven stripes.
`greedy` cost the same mesh no base, since requests are throttled and lanes were not.

All figures are simulated: the base that honest viewers missed, at a cover of about 1.7. The liars have 100 Mbps.

| eight fresh seeds | before | after |
| --- | --- | --- |
| 120 viewers, 2 s: one liar; four | 0.4%; 27% | 0.1%; 12% |
| 120 viewers, 3 s: one; four | 0.02%; 16% | 0.02%; 0.6% |
| 120 viewers, 3 s, a 2.5 Mbps origin that restarts: none; one; four | 1.0%; 15%; 71% | 1.5%; 4.0%; 19% |
| 40 viewers, 3 s, a 1.8 Mbps origin that restarts: none; one; three | 0.1%; 1.0%; 69% | 0.3%; **2.7%**; 24% |

At 8 s there are no lanes, and neither one nor four cost any base (four seeds, before the mend). Runs differ widely, since a mesh that falls behind puts viewers out.
With no liar, `scripts/compare --from-seed 1000 --times 2` found no difference in the eight small scenarios at a short delay (302 runs a side). `restart/three-seconds` failed in 1 of 184 before, and 4 after.

## What was tried

At a viewer, with four liars among 120 at 2 s, on four to nine seeds. This liar was slower to find the origin. Commit bcb521a3 has the switches.

| | missed |
| --- | --- |
| As it was: four shares | 16 to 21% |
| Two shares | 5% |
| **One share, or two lanes, and the rest taken back** | 3%. Without taking back it is the same, but whoever comes first keeps all |
| No limit, but a child may displace one that has over its share | 14% |
| Two shares, and a child adds at most 8 to its parent's reach | 6%, so nothing |
| One share, and the liar's reach is ignored by an oracle | 1.5% |
| The liar takes one lane of each parent, and tells the truth | 0.5% |

At the origin, with liars that attack nothing else: 40 viewers and a restart, on sixteen seeds. Commit 7a75c6aa.

| | one liar | three |
| --- | --- | --- |
| As it was | 3.2% | 61% |
| Two shares of the roots | 0.7% | 33% |
| One root by lot | 3.0% | 41% |
| **Both** | 1.4% | 13% |
| Both, and a lost stripe is redrawn sooner, by lot, and without its former roots | 1.9% | 13% |

A limit that also unseats established roots reshuffled every tree when children arrived, so it binds only new ones. Letting any tree count eightfold in the lot gained nothing against one liar, and cost 29% for 17% against three.

## What is left

A parent sees one child that takes its share. A liar with forty parents is to each of them just what forty viewers are, and it needs no place in the queue. So four of them lower a small audience's cover by a sixth or so,
which lanes at 2 s cannot spare. Only rewarding those who share would bound that. Reach still passes up the tree unchecked.

## Lasting first copies (lim-20)

It was feared that liars gain because the first copies of each block go to the same children. For roots that was so, and is bounded above. For other blocks it is not.
With 36 liars among 48 children at 4 s, twelve viewers had every picture, and 1.67 layers of 3 with lasting lots against 1.60 without (five seeds). At 2 s they had all three either way.

## Why `hostile` at 3 s varies

With 300 viewers it scored 0.76 to 0.85. The guess was that liars withhold blocks at their first hop. But an origin that offered liars nothing, by an oracle, still scored 0.77 to 0.84.
Free riders alone gave 0.82 to 0.83, and no one kind of liar gave under 0.79.

The loss is all in the top layer. The tide stands a little above four layers, so only a tenth to a quarter aim for the fifth. In a bad run they have 4.6 parents that hold it, against 7.7, and 84% of them miss some of it, against 3%.
Of those blocks 71% were never offered. Each miss lowers the yield, as if the mesh were overloaded, so fewer still aim for that layer, while a third of the upload idles.
Liars tip a mesh into this: they all claim the top layer, and so had half of its first copies in that run. Commit d8ad43c8 has the trials.

| nine seeds | efficiency |
| --- | --- |
| As it is | 0.818 (0.76 to 0.85) |
| A miss of a layer that under half of the parents aim for does not lower the yield | 0.825 (0.80 to 0.84) |
| The origin doubts children for scarce layers too | 0.805 |
| No lasting lots for a scarce layer | 0.800 |
