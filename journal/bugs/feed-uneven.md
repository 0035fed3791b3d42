# feed-uneven: passthrough listed a late picture as lost

**Found by** an independent test of the feed, on the real programs.

**How it showed.** At 30 a second, each picture that was 22 ms late was a hole. Jitter of 28 ms gave 21 holes in 22 s.

**Cause.** Since 88a4b5c6, any step of 1.6 times the median was a loss, though the next was as much shorter.

**Mend.** Only as much of a long step counts as the steps round it do not make up for. The usual step is from runs of three, since jitter moves the median of single ones.
These are from a model of the rule alone, with ten minutes of pictures:

| steps each side | run | frames left over | false, with 28 ms of jitter | listed when 300 are lost, with 15 ms |
| --- | --- | --- | --- | --- |
| 0, as it was | 1 | 0.6 | 721 | 293 |
| 1 | 1 | 0.6 | 47 | 269 |
| 3 | 1 | 0.6 | 1 | 206 |
| 5 | 1 | 0.6 | 0 | 161 |
| **3** | **3** | **0.4** | **0** | **293** |

**Test.** `TestOnlyLostPicturesAreToldOfHoweverUnevenTheRestAre`.

With 28 ms of jitter, the real code still lists about one in five minutes, where it listed over 200. To be stricter would miss more losses.

**Cost.** A loss is listed three frames later. With jitter of two thirds of a frame, about a third of single losses are missed, unless the transport shows them.
A sender that loops a file, and leaves a frame's time empty at each turn, still has that listed: it looks just like a loss.
