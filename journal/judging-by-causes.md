# Judge the mesh by causes, on many seeds

**Decided:** two versions of the mesh are compared on saved scenarios, each on 12 to 24 seeds, by rank tests for each cause and each scenario.
A part of the same runs, against a saved baseline, takes the place of the simulations that had to pass or fail on chosen seeds. Only safety is still demanded of a single run.

All figures are simulated. [The lab's guide](../docs/developers/lab.md#comparing-two-versions) says how to use it.

## The problem

At d3d9c289, about 20 simulations had to fail on their seeds, and about 60 more had to pass on one to 24. They took 43 core-minutes, and could not say whether a change had helped.
One discarded random draw in the viewer, which changes no rule, broke five of them. So a red suite meant little, and an improvement was red too.

## What was built

The old tests' scenarios were cut down to about 2 s of CPU each, and sorted by cause, with some more for rushes, liars and freezes. There are 99, and 100 of the explorer's draws, which make 1,881 runs.
A fall of the origin's line could only be scripted in Go, so it became the event `origin_line`. The score leaves out long outages, so `backlog_%` counts what two of the old tests counted for themselves.

| work | cost |
| --- | --- |
| one side of a comparison, on 16 quiet cores of an AMD EPYC, at 630e6d43 | 167, 189 and 195 s, on three sets of fresh seeds. Two sides are run one after the other. |
| the test against the baseline, when it passes, on a busy machine | 326 to 408 runs, and 12 to 17 core-minutes |

## The tests of chance

Most runs miss nothing and a few miss a lot, so both tests go by ranks, and count every outcome up to 100 values.

| option | verdict |
| --- | --- |
| Pairs, by scenario and seed | Used for causes. A seed fixes the audience, and in a small mesh that explains much of the efficiency. |
| Pairs for one scenario too | Twelve pairs can never give a chance under 1 in 4,096, and the bar for one of 800 cells is 6 in ten million. Two pools of twelve can give 4 in ten million, so a scenario has a rank-sum test. |
| Student's t | Not tried. A few runs that all fail alike have no variance, and would look certain. |
| Keep each old limit, as a rate | Each needs its own record of about 60 runs, and has its own false alarm. Sixty of them would add up to several in a hundred changes. |
| Run the baseline's commit in the test | It doubles the cost, and needs the history. |
| A second look at everything that is suspect, at once | The first version did so. One gross loss made the whole set suspect, and cost 76 core-minutes. Now scenarios come first, and it stops once it is sure. |

The first look only chooses where to spend. A verdict has the same bar at either look, so the chance of a false alarm is at most twice that of one look, or 1 in 500.
That is the mean over baselines: one that was lucky raises it for as long as it stands. The margins, and measures that move together, lower it.

## Five regressions

Each was chosen before any test was run on it. The scripted tests are the same before and after, but for the one noted.

| regression | scripted tests of the core | the old simulations | the baseline |
| --- | --- | --- | --- |
| A lost origin is dialled every 2 s, and not every 0.1 s | caught | missed by those of outages and restarts; the rest were not run | caught in three scenarios of `restart`: 5.7% to 7.7% of the base missed in one |
| An overflowing download is never paced | missed, so the rule now has one | caught | caught: 0.6% to 34% missed in `narrow-download/everyone` |
| Rare pieces get no priority | caught | six failed, where a mere extra draw breaks five | caught, narrowly: efficiency from 0.72 to 0.68 in two scenarios of `crowd` |
| Newcomers are let in down to a cover of 0.7, and not 1.035 | caught | caught | caught: 1.4% to 11% of the watchers' base lost in `crowd` |
| A silent parent is kept for 20 s, and not 2.5 s | caught | caught by one | caught by one: 0.004% to 1.2% missed in `exodus/fast-tenth-of-less` |

In its first hour it also caught two that nobody had seeded. A change to the seeder's order took `slow-uplink/half-the-guess` from 0 to 18 failures in 20, and the new door starved viewers silently in `tight-mesh/thin-stream`.
From 630e6d43 to 04b463d4, several changes to the core redrew every run. The only cells marked were in `rush`, which the door had set out to change.

## A check by a model that did not write it

It seeded six more. The old simulations ran on d3d9c289, and the baseline on 630e6d43, whose core differs little but for the CDN. Unseeded, the baseline's test passed at 1f87ffdc.
Only old tests of up to 25 s were run, for the last two rows those of up to 12 and 7 s, and for the other rows only those on the subject.

| regression | the old simulations | the baseline |
| --- | --- | --- |
| A newcomer on standby asks like one with a place | caught by 1 of 9: 13 to 20 put out, where 8 may be | caught: 3.3% to 29% lost in `crowd/takers`. Only `crowd` was run. |
| Lateness lowers the cover that opens places, where it should raise it | caught by 2 of 9: 176 put out, where none may be | caught by a hair, and **missed** after the door changed the luck; now caught |
| The seeder's favour for the base is inverted | caught by 2 of 11: up to 21 viewers short, where none may be | caught in six scenarios: 3.7% to 34% missed in one |
| A full download does not limit the layers | caught: 7.7 switches a minute, where 2 may be | caught in seven: 0.55 to 6.7 switches in one |
| A request is overdue only if it is late and its parent is silent too | 4 of 47 failed, about as a mere extra draw does | caught in six: 17% to 96% of runs fail in one |
| A late block is never asked of a second parent | 1 of 35 failed, by one viewer | caught in three: 30% to 100% of runs fail in one |

The second tripled the base lost in `crowd/takers`. But with twelve seeds, one run that overlaps the baseline's is enough to let a loss by. At 1f87ffdc, neither `crowd` nor `tight-mesh` caught it; the scripted tests of admission did.
So every scenario of `crowd` now has 24 seeds, which adds 64 runs. It then caught that regression under three different deals of the luck, at chances of 1 in 10^8 or less, and passed a mere extra draw.
Another 22 scenarios still have twelve. To give them all 24 was set aside, since they are the dearest, and a comparison must take under ten minutes.

Six milder slips each broke at most two of the 47 quickest old tests, and were not tried on the baseline.

## One more random draw

The baseline's test passed with a draw added to the viewer, and with draws added to the seeder, the tracker and the choice of whom to dial. The simulations that are left passed with draws added in twelve ways; those that check only safety, determinism or elections had two.
The core's quick tests were run on 100 seeds, its slower ones on 20 to 40, and its slowest on 5. Nine had passed by luck:

| test | failed on | now |
| --- | --- | --- |
| a choked viewer's referral | 91 of 100 | waits until the viewer has asked the tracker |
| a newcomer's contacts while others queue | 19 of 30 | takes the most that twenty are given |
| pests who ask again and again | 58 of 100 | is a rate. Its limit of 6 blocks lay below their mean of 7. |
| the tide's level | 18 of 40 | holds a mean over 20 s to the same 5%, and one reading to 10% |
| a ripe block's copies | 119 of 300 | demands one more copy in each of 60 runs, and two in a third of them |
| a viewer back from the queue | 35 of 100 | has the bad patch there before the viewer can return |
| parents who withhold manifests | 7 of 60 | is a rate: the viewer really does skip |
| a hoarder's share; a withdrawn relay | 4 and 3 of 100 | compare with the mean child; tell the story eight times |

The explorer's test that nobody is told of no room in a rich mesh failed in one run of 66, and is a rate too.

## What it cannot see

- A loss that shows in only one scenario must strike all 12 of its runs, or about 16 of 24. An old test on eight seeds would have caught one that strikes a third, and would also have failed by luck.
- The scenarios have at most 450 viewers. What appears only in a deep mesh, or at a full tracker, still needs a run at full size.
- Seventeen of the explorer's draws that once broke a promise are now held only to safety. About ten that had to fail, and its first eighteen seeds, gave way to `mixed`.
- A scenario that always fails hides further failures from `failed`. The other measures still move.
- A rare violation fails the test whenever luck brings it up, even for a change that did not cause it. At 630e6d43 there was one in 7,500 runs. It needs a viewer who shares nothing and stays only seconds, which the baseline's seeds do not draw.
- Other rules of the core may have had only a simulation to defend them, as the download's pace did. They have not been searched for.
