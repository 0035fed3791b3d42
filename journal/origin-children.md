# Who gets to be the origin's child

**Decided.** The origin takes every newcomer for a possible liar, and goes by the one thing that cannot be claimed: time. Half of its places go by
length of service, less [doubt](origin-seeding.md#whom-to-doubt), an eighth to the fastest claims, and three eighths turn over. The tracker looks at
claims only when its referrals are nearly used up, so the first children are a fair sample. Whoever asks out of turn gets only referrals that would go
to waste.

**Problem.** Fast children give the best start, but speed is only a claim, and a Hello or an address costs nothing. The origin cannot even tell who
was referred.

| option | verdict |
| --- | --- |
| Keep the fastest claimants (the baseline) | A few greedy viewers took every place |
| Audits: ask a child to send a block back (cab5373) | The lab's adversaries answered, and served nobody else. Removed before one was sent |
| References from other viewers | Not built: liars can name each other, and the origin would have to dial |
| A claim counts by its square root, up to 1.5 copies of the stream, and protects a quarter of the places (superseded) | The rest went to whoever came most often |
| That, and one chance at the tracker in each round of appointments (715f514) | [A reviewing model](runs/audit-findings.md) got round it by reconnecting, or by claiming a feeble upload between tries. Kept, since length of service alone holds less |
| Draw candidates by lot | **A wrong guess**: a lot is fair only among things that cost something |
| **Length of service** | Below |

## What only 200,000 showed

With needs, `hostile` gave 0.858 at 10,000 viewers (7b99acb, seed 1), but **0.600** at 200,000 (7e84d29), down from 0.818. Twice, everyone fell to the
base for half a minute. We guessed that a deep mesh is always late with the base, but a small one with a delay of 4.5 s lost nothing, nor did six
variants. The clue was that each collapse came 40 s after arrivals stopped. The tracker refers six viewers a second, out of those who say Hello: 200
honest ones a second, and ten thousand shunned flooders every few seconds each. So, we infer, liars got nearly every place.

A stand-in of 2,000 viewers, with no halftime and `returnRate=2,exile=time.Second`, shows the takeover, though not the collapse. The mend slows
recovery when 99% of a large audience leaves (0.77 to 0.73 of the base on time).

| the tracker considers a viewer for the origin | honest children, of 90, after 90 s | efficiency, on two seeds | at 200,000 |
| --- | --- | --- | --- |
| at every Hello | 53 | 0.848 | 0.600 |
| **once in each round of appointments** (715f514) | 82 | 0.856 | 0.856 |

## Length of service

`TestLiarsWhoNeverTireCannotSurroundTheOrigin` has a tracker, an origin of 90 places and 30,000 scripted viewers. A tenth claim top speed, and try 500
times a second for two minutes.

| the least part of the places that the honest held, if liars | before | after |
| --- | --- | --- |
| ask again | 0.40 | 0.59 |
| reconnect, or claim a feeble upload first | 0.12, 0.13 | 0.59, 0.63 |
| make up addresses, or go straight to the origin | 0.12, 0.16 | 0.46, 0.47 |

**Options.** The *siege* is `hostile` at 2,000 viewers for 110 s, with no halftime, a delay of 5.5 s, and a tenth each of black holes and flooders. It
has `returnRate=2,exile=time.Second` and no turns, to stand for liars who cannot be recognised. It is the first small run to show a collapse. These
are efficiencies, on seeds from 1, which we tuned on.

| | siege | the same liars, with the usual constants and turns | `base-only`, 2,000 viewers |
| --- | --- | --- | --- |
| before | 0.09, 0.10, and **0.75, 0.85 of the base** | 0.76, 0.77 | 0.786, 0.788, 0.792 |
| half kept by length of service times merit | 0.14, 0.17 | 0.72 | 0.783, 0.791, 0.791 |
| that, and a viewer need outclaim only one rival at the tracker | 0.34, 0.19 | 0.76 | 0.776, 0.783, 0.777 |
| half by length of service and doubt, from a fair sample | 0.70 | 0.76 | 0.774, and 0.775 on seed 3 |
| **that, and an eighth for the fastest** | 0.67, 0.67 | 0.77, 0.76 | 0.783, 0.790, 0.792 |

Every row but the first kept all of the base. In the second, a claim still outranked among children of one age, and the honest were left with 12
places; in the last they keep 35 or 36. Only the last was committed.

**What it costs** elsewhere is within the spread of seeds, but for 0.004 in the last row:

| efficiency | before | after |
| --- | --- | --- |
| `hostile`, `cup-final`, `herd`, `fast-exodus`: 2,000 viewers, mean of seeds 1 and 2 | 0.855, 0.936, 0.923, 0.946 | 0.855, 0.936, 0.923, 0.946 |
| `thin`, seeds 1 to 7: mean, and worst | 0.823, 0.739 | 0.850, 0.817 |
| `hostile` at 20,000, seed 1 | not run | 0.860 |
| the [earlier stand-in](#what-only-200000-showed), where few keep appointments and so liars get spare referrals | 0.856 | 0.852 |

These runs preceded 88f70d2 and the changes beside it. So did one failure of the explorer's seeds 1 to 300: seed 296, a tiny origin back from a crash,
which had passed. It passes with those changes, but is not mended: that scenario on 330 other seeds failed 34 times before and 45 after, which may be
chance. Putting a lost base block level with first copies ruined it (0.30 of the base on time).

**Left.**

- A senior who leaves is replaced from among the newcomers. Liars who keep coming under new addresses therefore gain the seniors' half too, as fast as
  honest seniors leave, or at once if the origin restarts. Doubt does little to stop that at a large origin, where it was nearly the same for liars as
  for the rest.
- Liars who come before the audience become the seniors. Unless doubted, they keep five eighths of the places, where they used to keep a quarter.
- Liars still win the places that turn over at about four times their share, by their claims.
- When 99% of 8,000 viewers vanish, a scripted tracker now refers the rest without a round's wait, but the mesh is no better for it: 0.73 of the base
  on time, before and after (seeds 1 to 4).
