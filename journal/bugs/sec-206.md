# sec-206: replays starved a television, and took live viewers' places

**Found by** an independent test of relays. **Cause.** Replays drew on the televisions' ration as equals, and what that ration gives is taken off the places.

**Mend.** They have only the top of its burst, and are left out when places are counted. That first mend still let them take live viewers' upper layers, so they are also held to what those leave. See [the design](../live-viewers-come-first.md). **Cost.** At a busy relay, replays wait.

**Test.** `TestReplaysLeaveATelevisionItsBaseAndLiveViewersTheirPlaces`, `TestReplaysTakeNoLayerFromLiveViewers`.
