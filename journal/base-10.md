# base-10: A short outage at a short delay, and a mass departure

**Open.** With a delay of 4 s, an origin that is away for 3 s costs nearly everyone two segments (K23). When 99% vanish at once, the rest skip several, though the origin alone could feed them (K24).

**Cause.** Not traced. The outage leaves a second for reconnecting and for every hop. After the departure, nearly every address that a viewer or the tracker knows is dead.

**Tried.** Nothing.

**Tests.** `TestSimulatedShortOutageAtAShortDelayCostsNoBase` and `TestSimulatedFewWhoOutstayTheRestKeepTheBase`, which are expected to fail.
