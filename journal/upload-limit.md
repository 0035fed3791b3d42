# A limit under every packet

**Decided.** A native viewer's limit is kept by a shaper in its stack (`rtc/uplink.go`): a queue of 0.5 s in front of the UDP socket, which also
pays for what the sockets to trackers send. To the core that is only a link of that rate, which it already knows how to use.

**Problem.** [The audit](independent-check.md#over-the-limit) counted up to 108 kbit/s for 10 s from viewers that were given 100, and allows 105. Over 60 of
the 100 are acknowledgements, keepalives and handshakes. The pacer counts those, but can repay them only by holding back blocks.

| option | verdict |
| --- | --- |
| Charge `node.Limiter` by the meter, and hold back requests and dials | Not built. It cannot hold back an answer to another's handshake, or an acknowledgement, so it would only make the excess rarer. |
| Pace blocks to well under the limit | Not built. It costs every limited viewer upload, and bounds nothing. |
| Shape every packet | Taken. Over any span, no more leaves than the limit allows for that span and 0.1 s. |

Real, by `make audit`, one run each on a loaded machine. The figures are the most kbit/s in any 10 s.

| limit | 100 | 600 | 1,000 | 4,000 | 8,000 | base missed |
| --- | --- | --- | --- | --- | --- | --- |
| before | **105**, which failed | 604 | 1,005 | 4,002 | 8,023 | 5 of 7,897 |
| after | 101 | 606 | 1,012 | 4,004 | 8,063 | 7 of 7,911 |
| after, with later changes to the viewer | 101 | 603 | 1,005 | 4,011 | 8,025 | 12 of 7,876 |

A page cannot reach under its browser's WebRTC, so there the limit is still hard only for frames. It [takes fewer layers](bugs/K49.md) instead. TCP is reckoned
and not read from the kernel. The origin has no shaper: a flood's answers would queue in it ahead of blocks.
