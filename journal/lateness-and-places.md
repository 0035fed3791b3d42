# Lateness and places

**Decided.** Places open and close by the mesh's measured lateness as well as by its cover. A low cover alone takes no place from a watcher who brings much of a base. This replaces the rule for giving up a place in [Places](places.md). All figures are simulated, on seeds that were tuned on.

**Problem.** The cover is what uplinks promise, divided among all who ask. Traces showed it failing in three ways.

- It counts those on standby. When 60 who shared nothing joined 30 watchers, it fell to 0.55. Within 7 s, 27 watchers had given up their places, with 2.7 s in hand, and then starved among the crowd ([base-400](bugs/base-400.md)).
- It knows nothing of depth. `rtc-overload` with 500 viewers and a delay of 6 s went on admitting at 1.03, while the base in hand fell for 40 s and idle upload doubled. Then nearly all skipped at once ([base-113](bugs/base-113.md)).
- After an exodus, everyone's buffer ran out in the same second, so far more were queued than had to be.

## The design

Parents already reported the age of the blocks that they are asked for. That now leaves out requests on standby, so it measures how those with a place are served, and it adds up any shortfall over time.

- Beyond a lateness of 0.45, a place needs that much more cover.
- Beyond 0.6, a full mesh takes places back. Each viewer withstands a fixed pressure, by its seniority, its upload and a lot. So a steady shortage takes the same few places however long it lasts. They go straight to the queue, where they give more than they take.
- A newcomer in an overfull mesh asks for one block like a placed viewer. It believes that there is no room only from parents that have served it, and on standby that took up to 9 s.

| viewers who lose a picture | before | after |
| --- | --- | --- |
| `crowd-of-takers`, of 30; six seeds | 19 | 3 |
| `late-overload`, of 500; one seed | 431 | 0 |
| `fast-tenth-leave`, of 90; three seeds | 27 | 15 |
| `fast-tenth-leave-less`, of 90; three seeds | 54 | 33 |

The last two rows are from shortly before the final version.

| each part by itself | result |
| --- | --- |
| Going by lateness, in `crowd-of-takers` | 19 to 8 |
| The one block | 8 to 4 |
| Closing places from a lateness of 0.55; from 0.45 | 25 and 0 in `late-overload` |
| Taking no place back before a skip | 2 in `crowd-of-takers`, but 39 and 75 after the two exoduses |

## What failed

- A longer least wait in the queue. After the ramp of a small `rtc-tighter`, time queued rose from 0.6% to 3.7%, and no fewer lost a picture.
- A slower return for a crowd that had taken the cover far down. It saved under one watcher in `crowd-of-takers`, and in `two-fast-late` kept two viewers waiting after room had come.
- Holding a poor newcomer's forecast of the cover to the higher threshold too. In `crowd-costs-watchers`, 27% of the time was then queued.

## Costs, and what is left

A late mesh queues more: 23% of the time in `crowd-costs-watchers` on three seeds, where one seed had 16%.
A queue is not free. Sixty queued viewers take about 0.08 of the cover of 30 watchers, probably in manifests and adverts, which is why `crowd-of-takers` still puts a few out.
In an opening rush that overfills the mesh, about as many as before get a picture and then lose it. Both are [base-6](bugs/base-6.md).

## At 10,000

With [the mends for a late base](a-base-with-little-time.md), `rtc-cup-final` stayed at 0.843, `hostile` at 0.845, and `rtc-tight` went from 0.688 to 0.691, with 1.0 switches a minute where it had 0.8.
Nobody was put out or under 99%. Those runs still had the longer wait for the origin of [base-303](bugs/base-303.md), which was then taken out. A hundred real viewers went from 0.896 to 0.893.
