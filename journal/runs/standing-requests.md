# Standing requests

The runs behind [the decision to pull](../pull-versus-push.md#standing-requests).
All figures are simulated, with `layermesh sim SCENARIO --viewers N --seed S`. Against c1bd956, on seed 1, `rtc-low-delay` goes from 0.760 to 0.815
at 6,000 viewers (3.0 switches a minute to 1.4), and from 0.817 to 0.825 at 1,000; `herd` at 600 goes from 0.928 to 0.927. Nobody was under 99% of
the base in those. The rest are from before c1bd956's changes to the tide and the base.

| scenario, viewers; seeds | efficiency, pull | with stripes | under 99% of the base, pull | with stripes |
| --- | --- | --- | --- | --- |
| `rtc-low-delay`, 1,000; 1 to 3 | 0.779, 0.783, 0.781 | 0.817, 0.820, 0.818 | 5, 7, 4 | 5, 7, 2 |
| 6,000; 1, 2 | 0.736, 0.734 | 0.802, 0.797 | 27, 44 | 19, 15 |
| 10,000; 3 | 0.733 | 0.772 | 54 | 15 |
| 10,000; 1 | not run | 0.770 | | 8 |
| `rtc-cup-final`, 6,000; 1 | 0.835 | 0.834 | 0 | 0 |
| the same audience at a cover of 8.5, 420; 1 to 3 | 0.841, 0.837, 0.837 | 0.837, 0.833, 0.834 | 0 | 0 |
| base only at a cover of 1.45, 780; 1 to 3 | 0.692, 0.715, 0.696 | 0.692, 0.715, 0.695 | 0, 1, 0 | 0 |
| `rtc-exodus`, 600; 1 | 0.842 | 0.835 | 0 | 0 |
| `rtc-match-day`, 600; 1 | 0.823 | 0.821 | 0 | 0 |
| `hostile`, 600; 1 | 0.862 | 0.857 | 0 | 0 |

So even with stripes `rtc-low-delay` then missed both its 0.78 at 10,000 viewers and its target for the base.

**Variants.** One run each, of uncommitted code, on `rtc-low-delay` with 1,000 viewers, a 20 Mbps origin and no events, scored from 50 to 90 s.
The first try promoted after two deliveries, at priority 140, with the manifest standing at two parents. Each row changes that.

| variant | seed | efficiency | switches a minute | blocks that stood |
| --- | --- | --- | --- | --- |
| pull | 1; 2 | 0.756; 0.742 | 1.0; 1.8 | |
| pull, with a tide that takes blocks up to 0.55 of the delay as comfortable | 2 | 0.794 | 4.3 | |
| the first try | 1; 2 | 0.823; 0.819 | 2.1; 1.6 | 39%; 36% |
| the origin draws its children afresh for each segment | 1 | 0.787 | 3.0 | 14% |
| the origin only advertises | 2 | 0.818 | 1.7 | 41% |
| only manifests and the origin's first copies stand | 1 | 0.766 | 1.8 | |
| of the other blocks, only the base | 1 | 0.777 | 2.7 | 18% |
| manifests are pulled | 2 | 0.803 | 1.5 | 29% |
| promotion after one delivery | 1 | 0.808 | 1.7 | 58% |
| a parent's whole share may stand, and two misses demote | 1 | 0.814 | 2.4 | 52% |
| priority 80; 110; 170 | 2 | 0.820; 0.827; 0.820 | 0.7; 0.9; 2.1 | 20%; 30%; 40% |
| three deliveries, priority 110, the manifest at one parent | 2 | 0.827 | 1.0 | 12% |

What was committed is the last, at priority 120. Only about a block in eight stands. We take those to be the early hops, where a parent is
reliably first, but did not check.
