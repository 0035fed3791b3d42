# Consent: what a refusal sends, and what it costs

## What a tab sends

Real, from `make bench-consent`: Chromium in a network namespace of its own, 70 ms from 24 native viewers. Each figure is the IP bytes that it sent, as a share
of those that it received: until its first picture, for 30 s with the question unanswered, and for 30 s after it had shared and stopped. The target is under 10%.

| ladder; download | arriving | unanswered | stopped | unanswered and stopped, before b87bfbf |
| --- | --- | --- | --- | --- |
| 4 Mbps; 50 Mbps | 4.1 | 4.4 | 4.2 | 4.6 to 6.0 |
| 1.6 Mbps; 50 Mbps | 3.7, 4.0, 8.2 | 5.0, 5.2, 9.4 | 5.1, 5.1, 7.0 | 5.5 to 10.9 |
| 0.4 Mbps; 50 Mbps | 4.4, 5.6 | 7.8, 8.2 | 8.6, 8.8 | 9.6 to 11.5 |
| 4 Mbps; 1.2 Mbps | 5.5, 5.7 | **10.2**, 9.5 | 9.2, 9.9 | 11.3 to 12.8 |

The machine's load was 40 to 190, on 32 cores. The third run of the second row met a peak of it, played mostly the base, and skipped 21 segments, most of them around
its change of mind. No other run with b87bfbf skipped any. Before it, both runs of the last row did, at a load of over 150.

## What refusals cost

Simulated, with the change of b87bfbf: `scripts/refusals REFUSING RELAYS --viewers 1000 --seed S`, for seeds 7 and 8. It is `rtc-match-day`, in which 25% refuse. A relay is a viewer with
100 Mbps and an open address; its WebSocket, which would serve a newcomer who finds no parent, is not simulated.

| refusing | relays | mean kbps | efficiency | viewers under 99% of the base | share queued | first picture, median s | and 99th percentile |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0% | 0 | 2806, 2887 | 0.832, 0.831 | 0, 0 | 0.00, 0.00 | 2.4, 2.4 | 4.5, 4.2 |
| 25% | 0 | 2458, 2521 | 0.837, 0.835 | 0, 0 | 0.00, 0.00 | 2.4, 2.4 | 5.2, 6.3 |
| 50% | 0 | 1652, 1685 | 0.838, 0.833 | 0, 0 | 0.00, 0.00 | 2.5, 2.5 | 6.2, 4.3 |
| 50% | 10 | 2486, 2438 | 0.838, 0.814 | 0, 1 | 0.00, 0.00 | 2.6, 2.5 | 8.2, 10.3 |
| 75% | 0 | 827, 828 | 0.801, 0.802 | 0, 1 | 0.00, 0.00 | 4.0, 4.0 | 7.0, 8.3 |
| 75% | 10 | 1561, 1647 | 0.767, 0.816 | 10, 11 | 0.00, 0.00 | 3.3, 3.0 | 30.6, 24.6 |
| 75% | 20 | 2261, 2130 | 0.738, 0.726 | 36, 17 | 0.00, 0.00 | 8.6, 3.9 | 35.8, 24.9 |
| 90% | 0 | 355, 317 | 0.760, 0.748 | 0, 0 | 0.11, 0.21 | 8.3, 3.1 | 8.9, 8.9 |
| 90% | 25 | 2131, 1730 | 0.703, 0.621 | 118, 91 | 0.00, 0.00 | 10.6, 8.8 | never, never |

The rows with 75% or more and relays have since changed: see [full parents](../full-parents.md).
