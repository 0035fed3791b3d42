# Two matches at once

**This describes commit cf260e37, which is in the history but was never released.** See [the work that did not land](unreleased-work.md).

One origin process runs several channels, each a whole origin with its own ports and folder. Twenty times a second, each says what upload it could use, and is held to a share of the one `upload_mbps`.
The core gained one setter, `Seeder.SetUpload`, which the simulator never calls.

## The problem

Two overlapping matches needed two origins, each with a fixed half of the uplink. The half of a channel that was between matches went unused. Also, only one of the two could have port 443, so the other could not get a certificate.

## Options

| option | result |
| --- | --- |
| Two processes with fixed halves | Measured below. |
| One token bucket under both seeders | Not built. A seeder paces itself, and would read the wait in that bucket as a congested uplink, and drop children. It also tells its children its upload, from which they choose their layers. |
| Shares by the video that each has lately sent | Not built. Children choose layers that fit the share, so a channel that is short of upload does not look it: with 3 Mbps, four viewers took 2.2. |
| **Shares by the number of children, with the base first** | Chosen. The count does not depend on what the children are being given. |
| One public port for all channels | Not built. The gate charges a TCP connection to one upload before TLS says which channel it is for. The channels share the answer to the certificate authority's challenge instead, and order in turn. |
| A repeated `--config` | Not built. A setting in the first file needs no change to the service, the doctor can check it, and flags such as `--new` keep meaning one channel. |
| Relays that lend upload too | Not built. A relay's places are promises to viewers, and a share that shrinks would evict them. |

## Measurements

All are single runs of real processes on loopback, on two cores. The uplink is 6 Mbps, and each ladder is 200, 300 and 500 kbps. Viewers share nothing, so that all depends on the origin.

| audience | fixed halves | shared |
| --- | --- | --- |
| One live match with 4 viewers | 2.2 Mbps, two layers | 4.3 Mbps, three layers |
| Two with 4 each, and both pages fetched without pause | At most 5.88 Mbps in any 10 s, no skips | At most 5.87 Mbps, no skips |
| Two, with 15 and 3 viewers | Of the 15, four skipped and two never had a picture | Nobody skipped or was queued. The larger match had 4.2 Mbps. |

`make test-two-matches` runs the first two rows' right-hand column, by the kernel's count. The last row was measured with the slower of the two settings below.

## How fast the page's share grows

A quiet channel beside a busy one has 3 Mbps of 60. The first version averaged the public port's rate over a second, and that made the quiet channel's first visitor wait. The busy channel here has 15 viewers of the 4 Mbps ladder.

| the port's rate is | time to download the player | the busy channel's viewers, if they share nothing | if they share 4 Mbps |
| --- | --- | --- | --- |
| (fixed halves) | 0.4 s | | |
| averaged over 1 s | 2.6 and 2.7 s | no change | not run |
| **the peak over 200 ms, fading over 2 s** | 1.1 s | fall to the base for one to three segments | no change |

The second was chosen, because a real audience shares, and nobody skips either way.

## A run that failed

In one run of the test, both channels fell to 1.7 Mbps together and viewers skipped. Another job had taken priority on the same cores for those 70 s, which is the likely cause.
It did not recur, even with sixteen busy loops on the two cores, and a log of the seeders' own limits showed no cut in those later runs.
