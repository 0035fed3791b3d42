# A door that gives turns

**Decided.** A tracker admits only what its upload and CPU can finish. It resets the other calls before TLS, and tells each caller when to come, in one STUN exchange.
While there is a queue it names three contacts, which [has since become one](one-greeter.md). Returns and the census shrink with its upload. This replaces the brisk gate of [lone-trackers](lone-trackers.md).

[A visit by UDP](a-visit-by-udp.md) now knocks first, and a caller for the page is told its turn. What follows still holds for WebSockets.

## The problem

A visit costs about 5 kB, so a 60 Mbps origin can finish about 1,100 a second. Offered more, it finished far fewer. Those outside retried, and their failed sockets,
repeated Hellos and pongs took the upload. Those inside were served so slowly that they asked again.

At a real origin of 6 Mbps, offered 330 a second, admissions fell from 118 a second to 20 within 30 s. SYN-ACKs, resets and bare ACKs grew to 4 of the port's 5.5 Mbps,
and the origin to 6.8 Mbps.

## The design

- **Call first, and knock only if refused.** To ask first would save 112 bytes for each who waits, and cost every lone arrival a round trip. The refused call also proves the
  address. So a forged knock books nothing and draws no answer, and the door needs no cookie.
- **Turns go by source, and are remembered.** A browser can put nothing in a STUN request or a TCP handshake, so it cannot show a stamp before TLS has been paid for.
- **A second call means no UDP.** It is given TLS and then its turn, out of a quarter of the upload.
- **Real room decides who walks in.** However far pests have booked the queue, a port that is idle admits whoever calls.
- **A viewer that has parents does not knock.** After an outage the whole audience calls, and its need is gone before its turn would come.

The door knows only that a call has proved its address. A cheaper visit can come in behind it, with a lower `visitBytes`.

## Results

Real: a 6 Mbps origin with a chain of 2 kB, six real viewers, and `stranger -insistent crowd` for 60 s, all on five shared cores. One run each.

| offered a second | admitted a second, before | after | 99% came in within so long of their turn | all that the origin sent, before and after |
| --- | --- | --- | --- | --- |
| 220, at 077e25f6 | 131, falling to under 20 | 107 to 113 | 0.01 s | up to 6.3 and 5.8 Mbps |
| 330 | 118, falling to under 25 | 101 to 116 | 0.03 s | up to 6.8 and 6.0 Mbps |

Those already watching lost no layer. Chromium and `watch` called within 0.1 s of the time that they were told, and had a picture about 2.5 s after it.
The crowd's viewers have no video, so a real newcomer needs more contacts than its first, and in some runs one never found a real viewer.

A real lone tracker of 3 Mbps beside an origin of 2 was offered 300 a second for 15 s. They admitted 115 a second while the crowd came, and 72 after. 99% came in within 0.01 s of their turns.

Simulated, on seeds 101 to 103, which were not tuned on: b7246d74 against 077e25f6. The calm runs were the same to four figures.

| | efficiency | watchers short | also |
| --- | --- | --- | --- |
| `rtc-small-door` | 0.22 to 0.25; **0.41 to 0.51** | 72 to 200; 42 to 108 | No picture at the end: 1,701 to 1,857; **220 to 742**. First pictures fell to 1 a second, and now stay over 14. |
| 50,000 of `rtc-tight` in 30 s | 0.49 to 0.50; **0.64 to 0.65** | 7,277 to 8,795; **53 to 306** | Some never had a picture. Now all do, within 51 s. The tracker took 74% of the origin's upload, and now 56%. |
| 3,000 of `rtc-tight` in 8 s, at 24 Mbps | 0.54 to 0.55; **0.59 to 0.63** | 656 to 730; **100 to 226** | |
| `rtc-stampede` | 0.40; 0.36 | 2 to 4; 0 or 1 | The median wait rose from 20 s to 24. See below. |
| `rtc-cup-final` at 800, and `rtc-tight` at 1,000 | 0.84 and 0.73, both times | 0 | |

`rtc-kick-off` with 100,000 in 60 s, cut to 100 s, on seeds 301 to 303: 4a69810d against d3d9c289.

| | before | with the door |
| --- | --- | --- |
| efficiency | 0.113, 0.108, 0.093 | 0.700, 0.717, 0.717 |
| under 99% of the base | 53,000 to 57,000 | 16,700 to 17,300 |
| watchers short | | 0, 8, 4 |
| the longest wait | | 33 s |
| the tracker's part of the upload | | 71% |

The slack costs a small origin a little. In `rush/small-origin`, the last newcomer waits 20 s, not 19, and the base missed rose from 3.6% to 6.1%.
When a 6 Mbps origin came back to 2,500 viewers after 20 s, efficiency was 0.91, against 0.84. That was one simulated run.

## What each change gained

| change | measured on | result |
| --- | --- | --- |
| the door alone, with the smaller census | `rtc-small-door`, seed 1 | 2,135 under 99% became 2,029. The door held the rate down, so the tracker saw no surge, and named twelve contacts again. |
| three contacts while there is a queue, and 2 s before a viewer asks a busy tracker again | the same | 1,802 |
| the first 12 s of a queue booked a fifth further apart | real, 330 a second | 99% within 4.7 s of their turn became 0.01 s. |
| a stampede's refusals left out of the spacing of its turns, and a visit counted at 4,700 bytes | `rtc-stampede`, seed 101 | It mends the loss in the table above. Efficiency is 0.41, with 3 watchers short, and everyone has a picture within 39 s. About 1,050 are admitted a second, and 844 in the worst five. |

## What failed

- **Naming only viewers who say that they have the stream.** It sends a crowd to the few who are watching. With 3,000 in 8 s, on four seeds, it left 856 to 1,026 watchers short, against 381 to 474 without.
  Naming each only every 2 s gave 506 to 879, and one such contact in three gave about 800. With 50,000, that one in three gave 4,331 against 2,267. What was kept is only that the panel stays listed
  while it is parked. With the door, nearly every other visitor has a parent within 2 s.
- **Cutting the rate whenever visits lagged.** Turns are booked about three times as far ahead as a rush is old, so a cut of a few seconds left the real port at a third of its rate, a minute later.
  The rate is now cut only if visits lag while upload is spare.
- **Sending a caller to the back when its turn could not be honoured.** One in a hundred came in 87 s late. Giving such callers a near turn each made them collide with the next, for ever. The whole queue now runs late, in order.
- **Counting a visit when it was let in.** Its bytes leave a second later, so a rush seemed free while its first turns were booked.

## What is left

- The door does not make a visit cheaper. `rtc-small-door`, `rtc-stampede` and `rtc-kick-off` need that to meet their targets.
- The door has no measure of the mesh of its own. It follows the upload that the seeder can spare, which shrinks while seeding is behind.
- Where no UDP reaches the door for anybody, telling turns is limited to a quarter of the upload, and the rest still call again. Nothing was measured there.
- A viewer books at one tracker, and waits for that one even if another falls idle.
- A call that is not for a tracker, such as for the page, looks the same before TLS. In a rush it is reset too, unless it tries again or its source is preferred.
