# Finding real viewers among false addresses

**Decided.** Each Hello names a parent that has served its sender. A viewer that has fewer than two parents 1.5 s after it came says that it is
stranded, and is given viewers who were named so, with one chance for each source (an IPv4 address, or an IPv6 /56). Everyone else gets the same even
spread as before. Of the referrals to the origin, some are kept for the vouched, and some for sources that have had none in 30 s.

**Problem.** 4,000 addresses that say Hello every 22 s, claim top speed and answer nobody were nearly every contact given out, and took the
referrals too. Newcomers to a mesh with room stayed queued.

**Options,** of which only the last was built.

- *Always draw by source.* With 5,000 honest viewers behind a carrier's NAT and ten outside, those ten would be ten elevenths of all contacts. And
  against 100 sources it does nothing for honest viewers who share one.
- *Always prefer the vouched.* In a rush they are a few thousand, and would be dialled by every newcomer.
- *A chain of trust from the origin.* It would survive false addresses that vouch for each other. But in a large audience a viewer is heard once in 17
  minutes, so the chain would reach only a few.
- **Both preferences, but only for a viewer that the even spread has failed.** One real contact is enough, since it names the others.

**Results.** Simulated: 30 viewers, then the false addresses from 20 s, then 30 newcomers from 60 to 120 s; seeds 1 to 3. The false addresses' Hellos
were handed straight to the tracker, by a patch to the lab that was not kept. `internal/core/tracker/directory_test.go` holds the tracker alone to the
same attacks.

| the false addresses' sources | first picture, median | 99th percentile |
| --- | --- | --- |
| no attack | 1.75 s | 1.75 s |
| any, at 63abe72 | 14 to 25 s | never |
| 1 | 1.75 s | 1.75 s |
| 100, whether or not they vouch for each other | 1.75 s | 1.75 to 2.75 s |
| 100, and all real viewers share one | 3.75 s | 5.75 to 6.75 s |
| 4,000 | 3.75 s | 6.75 s |
| 4,000, and they vouch for each other | **12 to 21 s** | **58 s to never** |

With this and [the panel](audience-census.md), simulated at 2,000 viewers on seeds 1 and 2, and again on the new playout, against 2957f2d:

| | efficiency before | after | first picture, median, before | after |
| --- | --- | --- | --- | --- |
| `cup-final` | 0.9366, 0.9362 | 0.9357, 0.9354 | 1.35, 1.35 s | 1.35, 1.35 s |
| `hostile` | 0.8391, 0.8418 | 0.8398, 0.8429 | 1.35, 1.55 s | 1.55, 1.55 s |
| `cup-final`, again | 0.9360, 0.9362 | 0.9363, 0.9361 | 1.35, 1.35 s | 1.35, 1.35 s |
| `hostile`, again | 0.8386, 0.8422 | 0.8394, 0.8429 | 1.35, 1.55 s | 1.55, 1.55 s |

The 99th percentile was 2.15 s, but for 2.35 s in the repeat of `hostile` on seed 1. The attacks, but for the last, were repeated too, with the same
medians, and 99th percentiles of 1.75 to 2.75 s, or 5.75 to 6.75 s with 4,000 sources or real viewers who share one.

**Wrong guesses.**

- *That the panel's more frequent Introductions cost that 0.001*, by prompting invitations. Spacing those out gave 0.9355 and 0.9362, and was dropped.
- *That shorter rounds took the honest share of the origin's places to 0.54*, where the test asks for 0.55. Restoring them changed nothing. Putting
  off the turn of whoever asks out of turn gave 0.61.

## Behind a strict NAT

Such a viewer can reach one node in six, and in `rtc-match-day` at 10,000 a few newcomers had one parent or none for ten seconds. The core is not told of NATs, but a stranded viewer's
vouching names a node that it *could* reach. So one of a stranded viewer's twelve contacts is now one that other stranded viewers vouch for. Simulated, with 180 such newcomers in a run of 1,200 (`layermesh sim scenarios/extra/strict-nat.toml --seed N`, from 1; the choice was made on these seeds):

| such contacts | viewers under 99% | first picture, 99th percentile | real viewers met among phantoms from 100 sources, who say it of each other |
| --- | --- | --- | --- |
| none | 4 in six runs | 6.4 to 11.1 s | over 2 |
| **one** | 2 in eight | 6.3 to 8.5 s | 2.1 to 3.0 |
| two, as at 83c2e49 | none in eight | 6.0 to 8.0 s | 1.9 to 2.5, which fails its test on 3 seeds of 50 |
| five, tried in a working tree | none in six | 5.6 to 7.1 s | 1.5, which fails its test |
