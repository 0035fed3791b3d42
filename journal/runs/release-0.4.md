# Release 0.4: figures that have not been measured again

These stood in release 0.4's results. Each is from one run, unless it says otherwise.

## Real processes

On one machine of 32 cores. The first row is of release 0.4's mesh, and the others are from 79fa96a, which has an earlier native transport.

| what | result |
| --- | --- |
| 100 native viewers behind shaped links, cover 8.5, no added delay | Efficiency 0.893, with nobody under 99% of the base. A viewer took 43 ms of CPU a second. |
| `make test-delay STAGE=-scenario=rtc-three-seconds`: 60 native viewers and 4 tabs, round trips of 20 to 120 ms | Efficiency 0.813, to the simulator's 0.827 for the same audience. Quality changed 4.8 times a minute, to its 1.3. With real video, camera to screen took 4.2 s, and 4.3 at worst. |
| A new Chromium at 10 Mbps and 60 ms, with a relay; medians of seven starts | The picture moved after 0.73 s, to hls.js's 1.09, and was at its best after 2.8 s. |
| The same, with no relay | It moved after 1.78 s, and was at its best after 3.8 s. |

## A group of origins

`make test-failover`, at 4283af1: three real origins, two encoders of real video at 900 kbit/s, 60 `watch` viewers and a Chromium, on loopback. Each fault is made ten times, at a random point between two segments.
The seven tests ran side by side, on 32 cores that were 90% busy. No viewer skipped a segment, except when all three lost power, and no number was missed or used twice.

Segments come a second apart, so the wait for the next announcement is up to a second even with no fault. The last column is what the fault added.

| fault | from the fault to the next announcement, s: median | worst | a segment was held back by, at worst, s |
| --- | --- | --- | --- |
| The leader is killed for good | 0.44 | 0.92 | 0.47 |
| It is frozen | 0.73 | **1.36** | 0.45 |
| It is cut off | 0.55 | **1.19** | 0.41 |
| It comes back blank | 0.65 | **1.06** | 0.29 |
| It comes back rolled back | 0.49 | 0.96 | 0.40 |
| The main encoder is killed | **1.29** | **1.50** | 0.53 |
| All three are killed for 2 to 12 s; counted from their start | 0.82 | 0.99 | |

The target is under 1 s. In the last test the machine keeps what the members had written. `make test-model` and `make audit` lose unsynced writes too.

Simulated, `layermesh sim rtc-failover --viewers 10000` holds every target at that commit: efficiency is 0.834, and 0.798 in the worst 10 s, and nobody is under 99% of the base.

On three separate machines whose power was cut 30 times, a group [lost none of 2,161 acknowledged segments](../real-power-cuts.md).

## Video and the archive

| what | result | method |
| --- | --- | --- |
| Camera to screen, at a delay of 8 s | 10.2 to 10.3 s | `make bench-video` |
| Changing quality every second | Chromium and Firefox lost no frame, and kept the audio within 17 ms. WebKitGTK lost 0.7%. | `make bench-video`, for two minutes |
| Passthrough of three renditions, 8.3 Mbps in all | 1.8% of a core for MPEG-TS, and 1.0% for CMAF. `ffmpeg -c copy` takes 0.3%, and encoding 199%. | `encode --passthrough --preview`; medians of three runs |
| Exporting a match of 2 hours, and of 20 | 6.9 s and 90 s | `make bench-archive`, on one core |
| Its summary | 0.1 s and 1.0 s | the same |
