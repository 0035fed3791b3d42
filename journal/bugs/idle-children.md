# idle-children: a narrow download went on skipping, for the sake of children that took nothing

**Found** by the fault explorer, at seed 90000605, which has no fault at all: a base of 150 kbit/s, downloads of 210 to 230, and a delay of 11 s.

**Cause.** A narrow viewer invites no children, but kept the seven to eleven that it had. Their requests, keepalives and acknowledgements came down its link, and left too little for the base.
It was too far behind to have much that they needed.

**Fix.** In a roomy mesh, a viewer whose own link holds its frames up, and that has next to nothing in hand, dismisses idle children down to one, and takes no more.

| bases missed in four simulated runs | before | idle children go (kept) | all go |
| --- | --- | --- | --- |
| 90000605 | 265 | 27 | 6 |
| 90000718 | 52 | 23 | 22 |
| `narrow-download/under-350-kbps` | 265 | 129 | 204 |
| 81001254 | 137 | 149 | 147 |
| 90000589, whose misses follow an outage | 63 | **114** | 116 |

On 40 fresh trials with a narrow class, eight failed with it and without, and efficiency went from 0.924 to 0.925. Keeping only three parents as well changed nothing. Commit 5d9d3d26 has the switches.

**Cost.** Those children look for other parents. The loss in 90000589 was not traced.

**Test:** `TestAViewerWhoseDownloadIsFullKeepsOnlyOneIdleChild`.
