# Block size

**Decided.** Blocks run from 4 packets in the base to 18 at the top, so that each takes 90 ms on an uplink that can just afford its layer. That is
within 0.003 of the best fixed length in each audience, and the origin need not know which audience it has. A segment has at most 64 pieces, under one
signed manifest.

**Problem.** A block is passed on only when it is whole and checked, so each hop costs its time on that uplink. But each block also costs a request, a
place in adverts and a digest. Slow viewers want short blocks, and fast ones long.

**Options,** run once each at 3545051, after the choice. In the last two fixed rows the base is one block, and a poor mesh collapses; [a weaker
origin](request-priority.md) shows that sooner.

    scripts/ablate leastPackets=9,mostPackets=9 SCENARIO --viewers 1000 --seed 101

| packets of 1,200 bytes in a block | `cup-final`: efficiency | upload idle | `base-only`: efficiency | upload idle | under 99% |
| --- | --- | --- | --- | --- | --- |
| 4, or as few more as fit a segment into 63 blocks | 0.929 | 0.9% | 0.794 | 9.3% | 0 |
| up to 9 | 0.933 | 0.9% | 0.794 | 10.2% | 0 |
| up to 18 | 0.939 | 1.3% | 0.786 | 13.4% | 1 |
| up to 54 | 0.937 | 3.0% | 0.468 | 26.4% | 1,137 |
| a whole layer | 0.868 | 7.7% | 0.464 | 26.5% | 1,131 |
| **from 4 in the base to 18 at the top** | 0.936 | 1.0% | 0.799 | 8.7% | 0 |

**Why 64 pieces at most.** What a node holds of a segment is then one word, so an advert is a few bytes, and comparing two nodes is one
instruction. The price is that a stream of over about 10 Mbit/s gets blocks of over 18 packets, unless its segments are shorter than a second.

**Why a manifest.** Checking a block is one hash, and a bad block convicts its sender. A signature on each block, or a hash tree, would add to every
block what a manifest says once, and the first costs a verification each; neither was built. The price is that a manifest must arrive before its
blocks can be asked for, so parents answer for manifests at once.
