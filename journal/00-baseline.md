# The baseline

The baseline is **560d88e**, tagged `baseline`: the first commit at which an origin, a tracker, real viewers and the swarm all did
their jobs together. Its core is that of a2e34a1, unchanged, and so is 295a1bb's, where the swarm was measured.

It was an honest first effort, not a straw man. It already had children in proportion to upload, blocks ranked by layer, rarity and age,
parents that refuse what has waited, and an origin that offers each block to a few. Each viewer moved its own aim, at random, by how early
its segments were complete. It had no admission and no defence against floods.

`cup-final`, 2,000 viewers, seed 1:

| | `swarm` | `sim` |
| --- | --- | --- |
| `efficiency` | 0.871 | 0.875 |
| `efficiency_worst_10s` | 0.757 | 0.760 |
| `worst_1pct` | 0.776 | 0.80 |
| `switches_per_min` | 4.2 | 4.2 |
| `base_on_time` | 0.99999 | 1 |
| `viewers_under_99`, `violations` | 0, 0 | 0, 0 |
| `upload_use_slow_half` | 0.69 | 0.70 |
| CPU and memory for each viewer, on a busy machine | 3.47 ms a second, 3.8 MB | |

    layermesh swarm cup-final --viewers 2000 --out runs/baseline

Twenty `watch` processes on WebRTC, fed by three copies of the stream, played all five layers byte for byte through the loss of seven of
them and a restart of the origin (`go test ./internal/lab/e2e`).

[Release 0.1's results](runs/release-0.1.md#against-published-schedulers-and-the-baseline) compare later code with it.
