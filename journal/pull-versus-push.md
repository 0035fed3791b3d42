# Pull, not push

**Decided.** Parents advertise what they hold, and each viewer requests what it lacks. Blocks pass on unchanged, so each can be [checked
alone](block-size.md), and a failed parent costs only the requests open with it. Standing requests, a push that the child chooses, carry the
manifests. At a delay of 4 s or less they also carry the first hops of each block. A first design for them (1f13456) was removed; [the second](#the-second-design) was kept.

**Problem.** Every block must reach everyone in eight seconds, through viewers who leave without warning, whose uplinks differ by a factor of eighty,
and some of whom lie.

| option | verdict |
| --- | --- |
| Push down a tree for each stripe | Not built. No adverts or round trips, but whoever leaves or withholds takes a stripe from all below it, and a viewer's place depends on an upload that nobody knows |
| Push coded blocks | Not built. A recoded block cannot be checked against the manifest, so one liar spoils what honest viewers pass on, unseen |
| **Pull** | When the fastest vanish with over half of the upload, nobody among 200,000 falls under 99% of the base ([`fast-exodus`](runs/release-0.1.md#the-targets)) |
| Standing requests, with pull for repair | Below |

Pull has two costs. In a tight mesh headers, control and handshakes take 12% of the upload, so the base [cannot be carried at a cover of
1.13](ablation.md). And each hop waits for an advert, a round and a round trip: `cup-final` scores 0.936 at a delay of 8 s, and [0.808 at 3
s](runs/release-0.1.md#size-and-delay). In `rtc-low-delay` at 6,000 viewers, 15% of the upload was idle.

## Standing requests

A piece number that one parent kept delivering, a *stripe*, was asked of it for every segment. Whatever was then late or refused was pulled.

| simulated, seed 12 | pull (105706a) | stripes (1f13456) |
| --- | --- | --- |
| `rtc-low-delay`, 10,000 viewers | 0.788 | **0.819** |
| `rtc-cup-final`, 7,000 | **0.838** | 0.836 |
| `rtc-exodus`, 7,000; its worst 10 s | **0.843; 0.76** | 0.842; 0.74 |
| `rtc-match-day`, 7,000 | **0.832** | 0.830 |

At the default 8 s they lose a little, for some 500 lines more in the core. The gap at 4 s was twice as wide until pull stopped [ranking upper layers
behind lower ones](quality-selection.md#short-delays). [The earlier runs and their variants](runs/standing-requests.md) are from before that.

**What failed.**

- *The guess that it would save messages.* Frames rose from 146 to about 150 a viewer-second. Receipts still flow, and each change of stripe is a
  message.
- *Stripes in a tight mesh* raised control from 1.7% of the upload to 3.0%, and lost 0.004. So nothing stood there.
- *Lasting roots for every child of the origin* left some with no blocks at all when a segment had few. So only a child with a stripe had them. The
  share of those is still uneven over few blocks, but follows merit, so a root that passes nothing on loses its pieces.
- *A lone viewer of the origin* missed two segments of base around a partition while everything stood. So nothing stood where the origin is the
  mainstay.
- *Not mended:* `herd` with 150 viewers and an 8 Mbps origin scores 0.82, under its test's 0.87. It passes without lasting roots, or with no
  blocks standing between viewers, so the likely cause is a slow child as the lasting root of a piece that has only two copies.

## The second design

**Problem.** After [acting on news](acting-on-news.md), `rtc-two-seconds` still scored 0.54 at 6,000 viewers, with 46 switches a minute. A block took about 0.65 s to reach the
first hundredth of the audience, and over two fifths of the upload was idle.

**Design.** A plain request that was answered while no other parent had the block becomes a standing one. It is taken back when three tenths of the parents are ahead.
Nobody builds a tree, and a parent grants nothing: a child keeps its standing requests within nine tenths of that parent's share. A cycle delivers nothing, so it is taken back like any other late parent.

Simulated, `rtc-two-seconds` cut to 56 s with 5% churn; 2,400 viewers and an 18 Mbps origin; one run each.

| | efficiency | switches a minute | median age of the second layer |
| --- | --- | --- | --- |
| **Before the origin sent blocks unasked** | | | |
| plain requests only | 0.509 | 57 | 1.31 s |
| standing requests, and the origin draws its takers afresh | 0.539 | 54 | 1.30 s |
| standing requests, and the first three takers last | **0.724** | 6 | 0.90 s |
| sizes that vary by 30%: plain only | 0.616 | 32 | 1.32 s |
| sizes that vary by 30%: standing, three last | **0.722** | 8 | 0.88 s |
| **After that, and with a steadier choice of layers** | | | |
| plain requests only | 0.648 | 8.2 | 1.13 s |
| standing, three last (kept) | **0.685** | 1.7 | 0.75 s |
| standing, all takers last | 0.636 | 0.9 | 0.66 s |

One viewer fell under 99% of the base in the run with standing requests and varying sizes, and none in the others.

Without lasting takers a standing request brings less than one block before it is taken back. With them it brings about five.

**Why only at 4 s or less.** At 8 s, `rtc-cup-final` (800 viewers, still warming up) scored 0.801 with them and 0.804 without, and `hostile` 0.837 and 0.835. And a liar who is a lasting taker
holds up the same block of every segment. With nine liars among twelve children, some block was kept for three quarters of its delay on 200 seeds of 200, against 5 of 1,000. The origin now draws again for a piece number
that most children still need when it is late. How much of the harm that undoes at a short delay has not been measured. `hostile` at 3 s, where a tenth lie, scored 0.843, 0.851 and 0.847 with lasting takers, and 0.834, 0.843 and 0.844 without.

**What else was tried.**

- *More blocks standing.* With a larger share and later taking back, two fifths of the blocks stood, and a loaded mesh scored 0.793 against 0.800. The gain is all in the first hops.
- *Only fast viewers standing* scored 0.744 against 0.746, with half as many standing.
- *A tight mesh*, taking back by age alone: overhead fell from 27.5% of the blocks' bytes to 25.9%, but the base's 99th percentile rose from 4.7 s to 5.4 s. Not kept.
- *A wrong guess:* that numbering by piece would fail when sizes vary, since a number then moves between layers. It does not matter which layer a number falls in, as long as it enters the mesh in the same place.

**The roofline** (`sim.Roofline`): one block of eight packets, by itself, from a 60 Mbps origin to 99% of the cup final's audience.

| viewers | on standing requests | on plain ones |
| --- | --- | --- |
| 10,000 | 0.20 s | 0.40 s |
| 200,000 | 0.26 s | 0.53 s |

A whole segment also keeps the uplinks busy for most of its own length, so about 0.6 s is the floor with segments of 0.5 s. At a delay of 2 s, with 5,000 viewers, 99% of the base's blocks
had come by 1.10 s, and of the next three layers' by 1.3 to 1.5 s. That is about twice the floor.
