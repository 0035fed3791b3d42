# The base: where the targets stand

Simulated, unless it says otherwise, on seeds that were not tuned on. **Bold figures miss their targets.** [The mends](../mending-the-base.md) are described apart.

## At 10,000 viewers

`layermesh sim NAME --viewers 10000 --seed 601`, at 91b6b2a1, which is before those mends. There was no violation, and nobody was under 99% of the base.

| scenario | efficiency | worst 10 s | put out | verdict |
| --- | --- | --- | --- | --- |
| `rtc-cup-final` | 0.843 | 0.832 | 0 | holds |
| `rtc-three-seconds` | 0.826 | 0.803 | 0 | holds |
| `rtc-overload` | 0.726 | | 0 | holds |
| `hostile` | 0.846 | | 0 | holds |
| `rtc-exodus` | 0.843 | **0.7786** | 0 | misses 0.78 by less than seeds differ |
| `rtc-tighter` | 0.763 | | **1** | misses by one viewer. 34 watchers were short over the whole run |
| `rtc-two-seconds` | **0.787** | | 0 | misses 0.82 |
