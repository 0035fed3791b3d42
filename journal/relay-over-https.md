# A relay is a peer that serves plain objects

**Decided.** A relay serves the signed video at the same HTTPS addresses as a CDN, and the viewer's core treats it as one more source. It keeps places under a name that each viewer makes up.
It has one limit on them, from the rate that drains. This supersedes the fall-back in [relays](relays.md).

## The problem

A relay posed as the origin and a tracker over a WebSocket. That needed a second copy of a parent's rules, and a shim in the viewer that the simulator never ran.
It had three rival limits on its places, and [K28](bugs/K28.md), [relay-54](bugs/relay-54.md), [relay-101](bugs/relay-101.md), [base-91](bugs/base-91.md) and part of [K42](bugs/K42.md) were open. Its HLS had 38% of nginx's Mbps for each core.

## Objects behind a cache

A request that is a little early is held, since a cached refusal would outlast the wait: nginx keeps `max-age=1` for up to 2 s. Anything expected within 3 s is held for that reason.

| 10,000 requests for the next base, through nginx with `proxy_cache_lock` | reached the server |
| --- | --- |
| as first configured | 10 |
| with `proxy_cache_min_uses 0` | 1 |

The figure fits a count of uses that wraps at 1,024, and so falls under the least that is cached.

With tickets, a viewer proves its ticket to each source, and gets passes until the ticket expires. The proof does not name the server, since an origin behind a CDN cannot know every name by which it is called.
So it goes only to servers in the signed list. That also spares a relay from finding its own address. A pass now covers 8 segments and not 32, so that it outlives a ticket by less.

## One limit

A viewer's lag is the time that it has spent receiving, less the seconds of base that it got. When most sources have lost half a second, and one viewer a whole one, the places are cut to 93% of what drained in the last second.
Slow downloads look just the same at first, so the cut is also an experiment. If those who were kept still fall behind, and less drains than before, they are to blame and the limit is lifted.

These were tried, with whole viewers in virtual time:

| rule | what failed |
| --- | --- |
| Blame any kept viewer who falls behind again | A cut that was slightly too generous put out the three oldest viewers, and let in the queue. |
| Count headers and manifests as drained | It kept three places on a link of three bases. Queued viewers go on costing that overhead. |
| Keep 90% | A link of 12 bases, with 30 in the queue, kept 9 places, and so put out one of the first ten. |
| Cut only when most are a whole second behind | Of two viewers on a link of 1.5, the first kept its lag under that with two connections. The second was taken for slow, and then both starved. |
| No judgement on a lone witness | One slow viewer held a relay of 54 places to one, for good. |
| Put last any kept viewer who lags while the rest have time to spare | On real sockets, with 30 viewers on a link of 7 Mbps, two of the first ten were queued for good. |

That real link was a token bucket in front of a relay that was told 200 Mbps. With the final rule it kept 14 viewers, none of whom skipped, and queued 16, in one run. Each later trial of 17 places gave three more a few pictures at most.

**The cost.** A dip of the link to a trickle now queues the latest viewers while it lasts, where before everyone kept a place and skipped. That cannot be had together with K28's mend, since a dip and a lasting fall begin alike.
Four slow downloads at an otherwise empty relay still take its places down during the experiments, which end within 20 s, where before it was minutes. Strangers who imitate a small link exactly are still believed (K42).

## What the ported tests found in the viewer

The relay's tests of promises were moved onto the new core, and about half of those with whole viewers failed at first.

| finding | mend |
| --- | --- |
| A download of 1.05 to 2.5 bases started on its first base, and then skipped. | Under three bases, it gets 4 s in hand first. Its picture then comes in 5 to 7 s at the slowest. |
| Two bases at once, on such a download, were both late. | The next is asked for as the last should end, and is withdrawn if that is late. |
| A newcomer left all but 2 s to a mesh that it did not have. | It takes every base from a relay at once. |
| A held manifest was taken for a failure, so one viewer took places at two relays, and another waited 10 s. | Only a failure over the base makes a viewer leave its relay. |
| The news was read twice a second, because a relay has each manifest late. | It is read when manifests stop coming. |
| After an outage of 8 to 14 s, seven viewers on a link of 8.5 bases skipped up to 12 more than were past due. Each hoped for its old rate, so every base came just too late. | After a gap, a viewer expects only a place's rate. With play times in place of last chances, that left 4 more in the cases that were read. |
| A viewer whose window had moved on asked for a bygone manifest without end. | It asks for the first that it can keep. That leaves 3 more at most, on the test's own seeds. |
| On fresh seeds a few skipped 5 more. The manifests came one by one, so they chose a base that was nearly due before they knew of the next. | They wait a round trip for the next manifest. A few still skip 4 more, in about half of the sets of 18 outages. That was not traced. |

The first three, and the one about the news, moved `rtc-hybrid` at 500 viewers from 0.794 to 0.792, and `rtc-safety-net` from 0.847 to 0.842, in one run each.
Halving the rate that is expected after a gap gained nothing.

The outage's symptom is that of relay-101, though the old program was never traced. relay-54 had two causes. Places now stand still in an outage, so nobody has to find a new one.
And the native viewer makes each server behind a name a source of its own. A browser still cannot. base-91 went with the shim: a queued viewer calls trackers as any other does, and has the news from the relay.

## Speed

Each 4 kB of a reply took a turn at the port's dispatcher, and a system call. Now a write takes no turn while the upload's bucket is half full, and four TLS records go to the kernel together.
A profile then showed 12% in Go's monitor thread, which every system call woke. The port's reads, writes and clock never wait, so they no longer tell the scheduler.

`BenchmarkRelayBesideNginx`, Mbps a core, three alternating runs, on a busy machine. Nginx serves static files, with the same cipher.

| | objects | nginx | HLS | nginx |
| --- | --- | --- | --- | --- |
| writes of 64 kB, with no turn | 3,027, 3,356, 3,323 | 4,831, 4,368, 5,449 | 3,299, 2,881, 2,767 | 4,302, 4,637, 5,721 |
| and raw system calls, and no turn for the request after a long reply | 3,915, 4,204, 4,231 | 4,700, 4,936, 4,972 | 4,683, 3,785, 3,640 | 5,986, 4,108, 4,816 |

By the medians that is 69% and 62% of nginx, and then 85% and 79%. Other tests shared the cores in the first row, so not all of the difference is the change's.
