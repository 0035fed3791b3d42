# The published schedulers: guesses and tuning

For [the comparison with three published designs](../published-schedulers.md). All figures are simulated.

## What they share with the default

They are the papers' schedulers inside this system, and not the papers' systems. They share: the transport, blocks and
manifests; the tracker and the finding, trying and dropping of parents; **children in proportion to upload**, which only
PRIME has by right; **the origin's seeding** of distinct pieces; adverts as differences; the measuring and pacing of
uplink and downlink; refusals, retries and the second request for a nearly due base block; joining; and playout.

They replace: which block is asked of whom, and when (rounds every 200 ms); adverts (every 200 ms); the serving
order (first come, first served); the requests open on a link (by what it lately delivered, with no word of its
queue); the number of parents; and the choice of layers. They have no admission. Manifests, which the papers lack, are
fetched without waiting for a round. The hooks are `peer.Scheduler` and `peer.Rules`.

## Guesses

Only abstracts could be had, so **every detail is from memory**. Beyond that:

- **All.** A link's rate is its delivery, smoothed over 3 s; it always gets one request. A viewer aims for what its
  parents' shares of upload add up to, as PALS and PRIME do, and rounds to a layer by a lot drawn once. CoolStreaming has
  no layers, so needs some such rule. Zhang asks for every layer and leaves it to the layer term, which did worse here.
- **rarest.** Ties fall at random. Links are directed, and partners are not rescored.
- **prime.** Its descriptions are independent and our layers are not. With 1 s segments and 200 ms intervals, "new
  timestamps" became the newest segment with anything to fetch; depth is implicit in who has it. The playing window is 1.5 s.
  Within diffusion and swarming the rarest go first. Parents are cut to what the download has room for, but never
  raised above 12. There is no congestion control on each connection.
- **flow.** Rarity is 10^(8 − holders), urgency 10^(8 − periods left), layer 100^(layers above it); β = 0.5. Blocks count as equal in
  size. A link may have 500 ms of its rate open, for the paper's 1.5 times a period's delivery.

No well-kept Go library for min-cost flow turned up, and none is needed: costs lie on one rank of edges, so shortest paths reduce to
augmenting in order of priority. The solver is checked against trying every assignment on 3,000 small rounds.

## Tuning

On copies of the three scenarios cut to 65 s (ramp 15, scored from 35, 5% churn from 40 to 60), with 500 viewers and a 15 Mbps origin
so that it counts as much as at 2,000. Efficiency on cup-final / herd / base-only; * marks base on time under 0.98. The switches
were in a scratch build; most are now constants in `published.go`, `viewer.go` and `papers.go`.

Layers, on seed 1:

| | rarest | prime | flow |
| --- | --- | --- | --- |
| every layer, the lowest first | .764 / .742 / .725 | .661 / .414 / .385* | .768 / .773 / .731 |
| the same with even degree | .331 / .237* / .185* | | .256* / .183* / .209* |
| every layer, θ = 1 | | | .487 / .456 / .542* |
| up or down by what was played | .754 / .710 / .745 | | |
| parents' shares, rounded down | .782 / .798 / .733 | .782 / .798 / .733 | .782 / .798 / .733 |
| 0.8 of them, rounded by lot | .763 / .773 / .733 | .765 / .775 / .734 | .757 / .765 / .734 |
| 0.95 of them (**chosen**) | .815 / .795* / .742 | .835 / .823 / .746 | .791 / .801 / .743 |

One change at a time from that last row (300 ms period, 1 s patience and horizon, 12 parents):

| | rarest | prime | flow |
| --- | --- | --- | --- |
| period 100 ms | .798 / .804 / .740 | .805 / .809 / .740 | .795 / .807 / .662* |
| period 500 ms | .787 / .803 / .744 | .784 / .808 / .744 | .787 / .803 / .742 |
| period 1 s | .617* / .759* / .734 | .745 / .771* / .736 | .001* / .001* / .743 |
| patience and horizon 0.5 s | .756* / .748* / .746 | .804 / .817 / .744 | .832 / .807 / .740 |
| patience and horizon 2 s | .775 / .798 / .617* | .795 / .803 / .670* | .740 / .737 / .638* |
| 8 parents | .801 / .804 / .741 | .810 / .803 / .743 | .793 / .806 / .738 |
| 18 parents | .819 / .819 / .740 | .826 / .809 / .735 | .799 / .803 / .661* |
| link rates measured, not told | .811 / .807 / .739 | .863 / .826 / .739 | (already so) |

The chosen one of four combinations each, on seeds 1 and 2, gave .856 / .834 / .742, .872 / .840 / .746 and .870 / .821 / .749.
At 2,000 viewers a 200 ms period then matched or beat 300 ms (prime: .896 / .846 against .889 / .820).
