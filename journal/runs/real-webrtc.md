# On real WebRTC

Every run of real viewers on the set-up below. [docs/results.md](../runs/release-0.2.md#on-real-webrtc) sums them up.

Each viewer is a real `watch` process or a real Chromium, behind its own kernel-shaped link and NAT. They run on 30 machines of 8 cores, 28 to 108 ms
apart, with 1,500-byte packets, for four minutes, in which 15% leave and as many join. Browsers decode nothing. The policy was tuned on none of these
audiences, except that the hysteresis was widened after seeds 22 to 24. Every run made on this set-up is here, and none had a violation.

| audience | commit | seed | efficiency | under 99% of the base | switches a minute | first picture, s | lasting quality, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| *420 native, cover 8.5: the target* | | | *0.83* | *0* | *1* | *2.0* | *3* |
| release 0.1 | b67ec26 | | 0.764 | | 3.3 | 2.3 | 6 |
| now | 105706a | 22 | 0.843 | 0 | 0.66 | 1.92 | 3 |
| | 3e33d74† | 23 | 0.840 | 0 | 0.79 | 1.86 | 3 |
| | 3e33d74† | 24 | 0.847 | 0 | 0.91 | 1.89 | 3 |
| *240 browsers, cover 8.5: the target* | | | *0.78* | *0* | *1* | *3.0* | *3* |
| release 0.1 | b67ec26 | | 0.703 | | 2.2 | 3.4 | |
| now | 105706a | 22 | 0.833 | 0 | **1.11** | 2.69 | 3 |
| | 3e33d74† | 23 | 0.834 | 0 | **1.31** | **3.19** | 3 |
| | 3e33d74† | 24 | 0.854 | 0 | **1.44** | 2.96 | **8** |
| with wider hysteresis | cf9e620† | 25 | 0.855 | 0 | 0.99 | 2.97 | 3 |
| two machines lost | facc666 | 26 | 0.862 | 0 | 0.72 | **3.07** | 3 |
| two machines lost | facc666 | 27 | 0.838 | 0 | 0.89 | **3.08** | 3 |
| the viewer as parts, and a quicker page | 1053376 | 31 | 0.849 | 0 | 0.85 | 2.74 | 3 |
| *780 native, cover 1.45, a 12 Mbps origin* | | | | *0* | | | |
| release 0.1 | b67ec26 | | | 877 of 897 | | | |
| now | 105706a | 21 | 0.693 | 0 of 897 | 0.41 | 7.2 | |
| the same at a cover of 1.40 | cf9e620† | 25 | 0.701 | 0 of 897 | 0.02 | 8.1 | |
| *240 browsers, cover 1.55, a 12 Mbps origin* | | | | *0* | | | |
| release 0.1 | b67ec26 | | | 208 of 276 | | | |
| now | 105706a | 21 | 0.714 | 0 of 276 | 3.8 | 7.9 | |

Times are medians, and bold figures miss their targets. † Built before it was rebased, so it lacks some of the fixes that precede it. In two runs, two
of the 30 machines were lost by accident, and their viewers are not scored. So two whole runs of browsers have met every target, of which one is on the latest page. Browsers' first
pictures include fetching the page over plain http. In the tight native runs, the slowest 1% of all first pictures, counting those while the audience
was arriving, took about 40 s.

**The simulator agrees.** On the `webrtc` wire, with the same viewers' rates and the same lowest cover, it gives 0.835, 0.839 and 0.834 for the three
native runs, and 0.690 for the tight one, with nobody under 99% in any.

**Cost.** By their own machines' count, a native viewer took 50 to 260 ms of CPU a second and 31 to 62 MB, by its upload. A browser took 160 to 690 ms
and 510 to 580 MB. The median machine was 20% to 64% busy.

## On one machine, at cbadf6f

Real `watch` processes behind shaped links, with no added delay. The first two runs shared the machine, which was 76% busy with a fifth of its time stolen: too much to trust their efficiency.

| audience | efficiency | under 99% of the base | switches a minute | violations |
| --- | --- | --- | --- | --- |
| 120 native, cover 1.45, a 5 Mbps origin | 0.713 | 0 | 1.8 | 0 |
| 100 native, cover 8.5, a 12 Mbps origin | **0.745** | 0 | 3.8 | 0 |
| the same again, alone on the machine (46% busy) | 0.853 | 0 | 0.6 | 0 |
