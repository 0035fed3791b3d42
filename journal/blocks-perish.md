# Blocks perish

**Decided.** A transport gives up a slice of a block that has not arrived in 1.5 s (RFC 3758). That replaces the origin's hanging up on children whose slices were stuck.
Figures are simulated, unless they say otherwise.

**Problem** ([base-7](bugs/base-7.md)). Four real uplinks fell from 20 Mbit/s to 100 kbit/s. Each viewer dismissed its children within 4 s. But most of those were parents too, so the connections stayed,
and each held 18 kB or more of video that it was bound to deliver. Twenty of them fill such a link for half a minute, and the viewer's requests were lost among the resends.
A narrow download had the same trouble from the other side: blocks came 5 or 6 s late, long after they had been asked for again, and held up all that followed.

## Options

| | why not |
| --- | --- |
| Hang up on every child | [Tried before](shown-capacity.md#what-was-undone). It mends a fall, but a mere dip then blacks out the children. |
| Let the window fall to one packet after a timeout | Not built. Twenty connections of one packet each still fill the link, and every byte is still owed. |
| Send control ahead of repairs | Not built. Only a native node could, and the packets would still meet a full buffer. |
| **Give old slices up** | Nothing is decided about the link, so nothing can be decided wrongly. A browser does it with `maxPacketLifeTime`. |

A request is overdue about 1.2 s after it is made, and is then made of another parent. So a slice that is older than that is seldom of use.

| lifetime | none | 2 s | 1.3 s |
| --- | --- | --- | --- |
| `fallen-uplink/cut` and `cut-deep`: runs that fail, of 16 | 8 | 5 | 1 |
| `narrow-download/under-350-kbps`, with [its other mends](a-narrow-download-knows-it.md): bases lost in a run | 206 | 110 | 58 |

At 1.5 s, the `loss` scenarios scored as with no lifetime (0.671 and 0.670), and 1 s was no better than 1.5 anywhere.

## On real processes

The four viewers missed 34 of their 136 bases before. With a lifetime of 2 s and nothing else, they missed none in the fall itself, but one missed five half a minute later.
It had stated a limit of 20 Mbit/s, and an uplink that nobody asked for anything doubled its estimate every 3 s up to the limit. At 2 Mbit/s its adverts and handshakes alone choked it again.
An estimate now rises without evidence only to a newcomer's first guess.

## What it cost

The origin sent each child a block at most twice. A dip of 4 s in its line now loses both copies, so in `origin-line/takers`, where nobody shares, the base missed went from 0.01% to 0.31%.
A block of the base may now be sent three times, which leaves 0.08%. Giving a request up after 2 s, and not 3, made it worse by itself.

An advert that rides with a slice is lost with it. The child then knows of one holder fewer.

## What is left

- Firefox 153 takes a skip, and sends one under `maxRetransmits`, but never gave a message up for its age. Chromium does both.
- What is in the modem when the rate falls must still leave first. At a delay of 2.5 to 3.5 s, a fall to under 50 kbit/s costs a few segments, and no lifetime changed that in the explorer's trials.
