# busy-4: Two more browser tests measured the machine

**Found by** running every browser test, four at a time, on seven cores of which 30% was taken. Seven failed. Three are in [busy-1](busy-1.md), [busy-3](busy-3.md) and `awaitLayers`, which took a dip in quality for a fault.

- Two tests of the prelude took a segment's `left` for current, although the page had spent up to 0.34 s on its first segment since. The event now gives it afresh.
- `TestViewersWhoseOriginStopsAreToldOneThing` had seven windows in one browser, which draws them all on one thread. They rightly said that the device was not keeping up. Each now has its own browser.
- `TestAMatchIsRunFromTheDashboardAndWatchedAtTheBareAddress` counted a skip. That was not traced.
