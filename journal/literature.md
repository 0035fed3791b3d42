# What the default takes from PRIME and from flow scheduling

Only the papers' abstracts could be had. The details below are from memory of the papers, and
[anchors.md](anchors.md) lists the guesses. Its figures are the ones quoted here.

## PRIME (Magharei and Rejaie, 2007 and 2009)

Viewers form a random directed mesh, and each pulls from its parents once an interval. The paper names two
ways for upload to go unused, and a cure for each.

- A *bandwidth bottleneck*: a link's two ends allow it different rates. The cure is the **bandwidth-degree
  condition**: upload over children and download over parents are the same figure everywhere.
- A *content bottleneck*: a parent has bandwidth but nothing that its child lacks. The cure has two phases. In
  **diffusion** the source gives each of its children a different part of a new segment, and as everyone asks for
  the newest data first, each part runs down its own tree, a level an interval. In **swarming**, which takes
  three or more further intervals, the trees trade parts.

| PRIME | the default | where |
| --- | --- | --- |
| bandwidth-degree condition | **Taken**, on the sending side: all keep about as many parents, and children in proportion to upload. Nobody is told the rate of a link; a viewer invites children while its share is above its parents'. | `peer/children.go` |
| parents in proportion to download | Left. Upload is what is scarce; a slow download is met by asking more slowly. | `peer/downlink.go` |
| distinct parts to the source's children | **Taken.** The origin offers the least offered piece next, to one child at a time. | `origin/offers.go` |
| diffusion, then swarming | **Taken**, as a slope and not two phases: a piece that few parents hold ranks highest while young, and a common one rises with age. Parents serve in that order too. | `peer/greedy.go`, `supply/server.go` |
| reports and requests once an interval | Left. Each level of the tree costs an interval, and the paper's is seconds long. News of a rare piece goes out on the next tick that its cost allows, and requests are topped up as they are answered. | `peer/advertise.go`, `peer/fetch.go` |
| quality from one's own parents' bandwidth | Left. It suits descriptions, of which any is useful. A layer that only some take up arrives in part and is wasted, so neighbours agree on a tide and the fast take a contested layer first. | `peer/tide.go` |

## Min-cost flow (Zhang, Xiong, Zhang, Sun and Yang, 2006 to 2009)

Each missing block has a priority, from its rarity, its urgency and its layer. Choosing who sends what to
whom, for the greatest total priority within every link's bandwidth, is a min-cost flow. Solving it for the whole
mesh needs global knowledge, so in the practical form each receiver solves its own part once a period, guessing each
link's capacity from what it lately delivered.

| flow scheduling | the default |
| --- | --- |
| one priority from rarity, urgency and layer | **Taken**, with gentle slopes for the paper's powers of ten. Layer counts for little, since the tide has already left out what cannot be had. |
| the receiver matches blocks to links of limited capacity | **Taken** in its greedy form: blocks in order of priority, each to the parent that should deliver soonest. |
| the exact solution | Left, and kept as a test's yardstick. Greedy gets about 98% of its total priority, and what it misses in one round can be asked for 125 ms later. The flow is also blind to *when* a block arrives: all parents with capacity are alike to it. |
| capacity guessed from the past | Left. Parents say how long their queue is, and refuse what has waited too long. |
| senders serve in order of arrival | Left. The priority travels with the request, so a parent chooses among its children: a part of the global problem that no receiver can see. |
| periods | Left, as above. |

## CoolStreaming (Zhang, Liu, Li and Yum, 2005)

The default keeps its main idea, that holdings alone decide who sends what and the rarest go first. It leaves
rarity as the only rule, the choice of the fastest supplier whatever others ask of it, and the even degree.
