# base-61: A wide link that is far away and loses packets is taken for a narrow one

**Found by** a model's independent test of the mend to [base-60](base-60.md), which caused it.

**Showed.** Real `watch` processes, with no limit on their downloads, had packets delayed and dropped at random on the way down. The base was 400 kbit/s, and the upload covered it over five times.
Each build was run four times for 105 s, side by side on busy cores.

| loss, and round trip | skipped without that mend | with it |
| --- | --- | --- |
| 3%, 600 ms | 2 of 721 | **287 of 705** |
| 15%, 300 ms | 18 of 759 | **505 of 714** |
| 5%, 400 ms | 6 of 1,180 | 47 of 1,160 |
| 15%, 150 ms | 4 of 806 | 16 of 797 |

Of the 20 viewers in the last two rows, 11 never rose above the base; without the mend all did. Two more runs of the first two rows, at f6d255f, gave 343 of 676, and 18 of 692 with the mend taken out.

With no loss, nothing was skipped at 400 or 600 ms. Single runs showed little or no harm from 1% at 600 ms, 2% at 400, 5% at 250 or 25% at 20, from stalls of up to 5 s, or from slow parents.
A narrow link that became wide had all its layers again within 45 s.

**Cause,** as read from the code; the runs were not traced. What a far link loses is late by a round trip, with all that waited behind it, so two frames in five are late however wide it is.
The guard is that the link has lately carried twice the base. But a newcomer takes only the base, and so does a link once it is thought shallow. Each such second sets the estimate back, so it stays so.
It is then allowed only enough requests for its shortest round trip, and too few for what must be sent again.

**Mend.** That mend (c946344) was taken out, and base-60 has since had another. It believes late adverts only if hardly any is prompt, and the round trip is short. The four links above lose nothing by it.

**Test.** `TestAWideLinkThatLosesPacketsFarAwayIsNotHeldToTheBase`. It shows the mistake, and not the skips.
