# Pull, not push

**Decided.** Parents advertise what they hold, and each viewer requests what it lacks. Blocks pass on unchanged, so each can be [checked
alone](block-size.md), and a failed parent costs only the requests open with it. Standing requests, a push that the child chooses, were built
(1f13456) and removed: they save time and no messages, so they win only at short delays. For a broadcast at 4 s they are the first thing to bring
back.

**Problem.** Every block must reach everyone in eight seconds, through viewers who leave without warning, whose uplinks differ by a factor of eighty,
and some of whom lie.

| option | verdict |
| --- | --- |
| Push down a tree for each stripe | Not built. No adverts or round trips, but whoever leaves or withholds takes a stripe from all below it, and a viewer's place depends on an upload that nobody knows |
| Push coded blocks | Not built. A recoded block cannot be checked against the manifest, so one liar spoils what honest viewers pass on, unseen |
| **Pull** | When the fastest vanish with over half of the upload, nobody among 200,000 falls under 99% of the base ([`fast-exodus`](../results/release-0.1.md#the-targets)) |
| Standing requests, with pull for repair | Below |

Pull has two costs. In a tight mesh headers, control and handshakes take 12% of the upload, so the base [cannot be carried at a cover of
1.13](ablation.md). And each hop waits for an advert, a round and a round trip: `cup-final` scores 0.936 at a delay of 8 s, and [0.808 at 3
s](../results/release-0.1.md#size-and-delay). In `rtc-low-delay` at 6,000 viewers, 15% of the upload was idle.

## Standing requests

A piece number that one parent kept delivering, a *stripe*, was asked of it for every segment. Whatever was then late or refused was pulled.

| simulated, seed 12 | pull (105706a) | stripes (1f13456) |
| --- | --- | --- |
| `rtc-low-delay`, 10,000 viewers | 0.788 | **0.819** |
| `rtc-cup-final`, 7,000 | **0.838** | 0.836 |
| `rtc-exodus`, 7,000; its worst 10 s | **0.843; 0.76** | 0.842; 0.74 |
| `rtc-match-day`, 7,000 | **0.832** | 0.830 |

At the default 8 s they lose a little, for some 500 lines more in the core. The gap at 4 s was twice as wide until pull stopped [ranking upper layers
behind lower ones](quality-selection.md#short-delays). [The earlier runs and their variants](../results/standing-requests.md) are from before that.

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
