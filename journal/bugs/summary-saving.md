# summary-saving: The saving left out over half of what the origin sent

**Found** by an independent test of viewers, with the kernel's counts: 57 to 87% saved, where the packets showed 7 to 47%.

**Cause.** It went by the blocks that viewers kept. A block that came from both the origin and a neighbour counted once, and headers not at all.

**Fix.** Each member counts all that it sends to anyone but the others, and hands that round as it does a relay's reports. `bytes.origin` is that total, which the kinds of viewer share by their bytes.

The copies themselves are the seeder's. For 300 ms it sends each fresh block unasked, and near viewers have it from each other sooner. Ten viewers kept 67 MB of the 126 that it sent. With 20 ms in its place they kept 95 of 102, in one run each. That is not changed here.

With the rollout at 0, the dashboard divided the encoders' reading by next to nothing, and said −1267%. It now gives only the bytes, when the loss is more than the files.

**Cost.** `bytes.origin` includes the tracker, the page, and what fills relays and the CDN.

**Test:** `TestTheSavingGoesByWhatTheOriginSentAndNotByWhatViewersKept`.
