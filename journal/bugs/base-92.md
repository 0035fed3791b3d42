# base-92: a mend to base-50 let the page flood a narrow line, and was taken out

**Found by** two models' independent tests of that mend, 1f5cfe2, on the real programs.

**How it showed.** An origin's line fell to 5 Mbps, and two first visits a second came over it. Before the mend, no viewer skipped in any of these.

| meanwhile | skipped | tried |
| --- | --- | --- |
| A client on the origin's own machine fetched the player again and again. | 43% | Counting only public addresses (a3959e4): none. |
| The same, from another public address on its side of the line. | 208 of 456 | Leaving out the origin's /24: none. But no rule about addresses can tell every neighbour. |
| Everyone came by a proxy that was not listed, and sent no header. | 192 of 455, 203 of 472 | One more rule: none, but more 503s. |

**Cause.** The port took every acknowledgement for proof of the line, even of bytes that never crossed it.

**Mend.** [base-50](base-50.md) only makes newcomers wait, and tells them. This cost everyone the base, so both commits were taken out. The port is as it was at dac1337, and their tests went with them.
