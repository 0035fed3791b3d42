# A layer that few viewers take

**Decided.** If the parents that hold an upper layer can barely send it, the viewer asks other parents for the lower layers during the first third of the delay.
This replaces the carriers of [lopsided-upload](lopsided-upload.md), which were a special case of it.

**Problem.** When `rtc-exodus` ends, the supply is just over three layers, and a tenth of the audience aims for the fourth. Of 700 viewers, 98 finished it in one segment and none a few segments later.
Such a viewer has about two parents that hold the layer, so each must send it four times its share. Those two are also its fastest parents, so their few open requests went to lower layers, which have the higher priority.

**Options.** Simulated, the audience that the exodus leaves, one run each.

| | viewers | efficiency | worst 10 s |
| --- | --- | --- | --- |
| as it was | 600 | 0.822 | 0.791 |
| a higher priority for the scarce layer | 600 | 0.821 | 0.815 |
| its holders are spared the lower layers | 600 | 0.833 | 0.830 |
| both, and twice the greed allowed | 600 | 0.838 | 0.824 |
| as it was | 400 | 0.796 | 0.773 |
| they are spared only if another parent has the block | 400 | 0.828 | 0.810 |
| **they are spared even if the viewer must wait** | 400 | 0.832 | 0.816 |

At 400 viewers the last also took a short `rtc-lopsided` from 0.780 to 0.821. Steeper marks for the fast, no favour for the origin's children, and no `missCost` each moved the efficiency by under 0.005.

**Two mistakes.** The first version did not ask whether the other parents could send the lower layers, so one parent that held only the base could have a viewer wait for it.
It also took a rich mesh for a lopsided one, probably through rounding in the mean aim, and its viewers then swung between 13 and 22 parents.
