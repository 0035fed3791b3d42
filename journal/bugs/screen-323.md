# screen-323: a cache's wrong 404 costs a replay a segment while the relay is down

**Found by** reading the mend of replays. It is open.

**Cause.** Nobody signs that a segment is absent. To wait for every server would stop each replay at each true hole while one relay is dead, so a silent server has no say.

**To try.** Have the origin sign its holes. **Test.** `TestOneServersDenialIsNotBelievedWhileAnotherIsSilent`, which is expected to fail.

## Why a replay waits when every server is down

Take two worlds in which no server answers. In one they return a second later with the video, and in the other never. The page sees the same in both, so it acts the same.
To pass on would leave out video that a server has. So it waits and says so, and the viewer can move on.
