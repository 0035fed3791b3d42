# test-6: Checks that were eased, or stopped short of a known failure

**Found by** the independent review of f5c650e.

| check | where it stands |
| --- | --- |
| Skips on a slow link | Restored: see [test-1](test-1.md). |
| The relay's and the swarm's tests | Their cause is mended ([base-1](base-1.md)), but `make test` still runs them apart from the other packages. The relay's passed seven times of seven on three cores beside the encoders, floods and attacks. But they need 0.4 of a core under the race detector, and three copies that were given half of that all skipped, partly with the base in hand. Only virtual time would cure that, and it would lose the real sockets, so they stay apart. Its newer tests have whole viewers in virtual time (`relay/crowd_test.go`). |
| `make floods` | Restored: it sends false Needs from 100 addresses again, and passes. |
| `make test-seeds` | Restored: it goes to 100, and [test-3](test-3.md) is mended. Some seeds failed for [test-7](test-7.md). |
| `make test-deb` | Restored: it allows no skip ([num-8](num-8.md)). |
| The explorer's slice | Restored. Seeds that fail are expected failures, in `explore/open_test.go`. |
| The explorer's limits | Restored. The base is owed from a cover of 1.40, after any outage. Seeds past six million draw narrow downloads, and short outages at short delays. |
| The score | Unchanged. It allows queueing under a cover of 1.40, and the tests of [base-5](base-5.md) and [base-6](base-6.md) look behind that. It still allows one miss, leaves out segments after an outage of over 3 s, and excuses a late skip in an outage, which `make audit` does not. |
| `make audit` | It has [twenty-two plans](../independent-check.md), and is still no part of `make test`. |
| `BenchmarkSiege` | It now asserts. What a hundred addresses can do is an expected failure: [K42](K42.md). |
| `make bench-relay` | Its loads are unchanged. An overloaded relay has tests of its own: [relay-3](relay-3.md). |
| The tide's liars | Lies on a freely drawn graph are an expected failure: [sec-39](sec-39.md). |
| `TestFalseNeedsCannotKeepTheBase…` | Its limits are the same. More liars have tests of their own: [sec-9](sec-9.md). |
| `TestNoStrangerStopsTheMatch` | `prying-offers` is mended ([test-2](test-2.md)). The attackers still run under `nice`. |
| The tests of a slow path | Restored: they require a picture ([time-6](time-6.md)). |
