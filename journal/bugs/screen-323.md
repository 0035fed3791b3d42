# screen-323: a cache's wrong 404 costs a replay a segment while the relay is down

**Found by** reading the mend of replays.

**Cause.** Nobody signs that a segment is absent, and a silent server had no say.

**Fix.** A silent server keeps its say for 20 s. Until then the replay waits, and says so. **Test.** `TestOneServersDenialIsNotBelievedWhileAnotherIsSilent`.

**Cost.** With one listed server dead, a replay waits 20 s at a true hole.

## Why the wait has an end

Take a true hole beside a relay that is dead for good, and a cache's wrong denial beside a relay that will be back a moment after the page gives up. The page sees the same in both.
Any wait with an end loses the segment in the second, and one with none hangs in the first. To have the origin sign its holes would not help, since a relay that is away may hold what the origin has lost.

## Why a replay waits when every server is down

Take two worlds in which no server answers. In one they return a second later with the video, and in the other never. The page sees the same in both, so it acts the same.
To pass on would leave out video that a server has. So it waits and says so, and the viewer can move on.
