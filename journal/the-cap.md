# Who may ask the origin, and how a CDN's cost is capped

**Decided.** The origin serves its objects under one secret path. Viewers put their running totals of bytes from the CDN in each Hello, and the census adds up the panel's.
The leader turns that into an allowance for each viewer, and signs it as a bulletin.

**Problem.** The origin has 300 bit/s for each viewer, so the crowd must not fetch objects from it. And the origin never sees the CDN's traffic, yet the operator wants a figure and a cap.

Only the chosen options were built. The rest were rejected by the reasons given.

## Who may ask

| option | verdict |
| --- | --- |
| A list of the CDN's addresses | A commercial CDN has thousands, shared with all its other customers |
| A secret header | Not every CDN's cheap plan can add one |
| **A secret path** | Every CDN has a setting for the origin's path. It is derived from the signing key, so all members agree with no message |

A relay is told the path in the answer to its report, so it needs no new setting.

## The figure

| option | verdict |
| --- | --- |
| Read the CDN's logs | Each CDN has its own, minutes late |
| A rate in each report | A newcomer's burst falls between two reports, and newcomers are most of the cost of `base` |
| **A running total in each report** | Nothing falls between reports. What a viewer takes after its last one is lost |

One viewer's growth is believed up to twice the stream's rate, plus a delay's worth. Without that bound, one liar on the panel could have shut the CDN for everyone.

## The cap

| option | verdict |
| --- | --- |
| The cap divided by the audience | It can never be passed. But if 500 viewers with no UDP are among 100,000 who need nothing, they get a two-hundredth of it |
| The origin stops serving upper layers to the CDN | It needs no trust, but moves in steps of a whole layer for everyone |
| **Scale the allowance by what is spare over what was used, and never go under the even share** | In `TestACapIsUsedAndKept` it uses over 0.9 of the cap for those 500, for an audience that all want more, and for one whose base is too much |

An allowance that nobody is using grows to the whole stream, so a crowd or a shock passes the cap until the next step. The bytes beyond the cap are kept as a debt, which upper layers pay.
That test models the audience as rates, with no lag. The cap has not been run in the simulator, whose origin posts a fixed allowance.

A cap that spared the base whatever it cost would be no cap. So the allowance can also shut out a share of the viewers, by a lot that each draws once.

## Is the net there?

With `base` in a healthy mesh, a broken CDN costs only slower starts, and nobody would notice until it was needed. So each member fetches its own newest manifest through the CDN every 3 s.
