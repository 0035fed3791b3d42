# Near first

**Decided.** A site fetches as one viewer, and a viewer keeps two parents outside its provider. [The guide](../docs/operators/sites.md) says how to use it, and [the results](../docs/results.md#sites-and-providers) have the figures.

## The problem

The mesh chose parents by lot. Among 20 providers, 0.87 of the video crossed from one to another. Fifty viewers behind one line of 20 Mbps filled it both ways, and their pictures suffered.

## A site is one viewer

Viewers with one label who are a short round trip apart are mates. One of them leads, and is an ordinary viewer of the mesh. Mates serve each other by a second server and pacer.
So the tide, the ladder and admission never hear of the plentiful upload inside, and need no rule about it. A follower's two outside parents are what keeps a liar inside from taking the base.

Three other designs were rejected by reasoning, and not built.

| design | why not |
| --- | --- |
| A hash, or a timer, says who imports each block | Everyone needs working parents outside, and a dead member's blocks are late in every segment. |
| Three importers take a stripe each | Each looks like a viewer with a third of the demand, which misleads the tide. |
| One member imports, and another exports | It is a second election, for nothing that a limit on the lead does not give. |

## Providers

Preferring a near parent when one happened to be free gained nothing: the share that crossed went from 0.157 to 0.156. What counts is who the parents are, and then waiting for a near one when two of them have the block.
With 450 viewers in three providers, the wait took that share from 0.156 and 0.152 to 0.145 and 0.141.

With 2,000 viewers in twenty, it stayed at about 0.165. Waiting for a single near holder gave 0.18, and stricter margins for taking far parents gave 0.161 and 0.164.

### Where the crossing bytes went

These are shares of all the video received in `rtc-providers`, with 3,000 viewers: seed 1 before, and seed 301 after.

| of the video that crossed | before | after |
| --- | --- | --- |
| all | 0.165 | 0.116 |
| base, and upper layers | 0.022 and 0.143 | 0.021 and 0.095 |
| to viewers under 20 s old | 0.007 | 0.009 |
| to the five largest providers, and the other fifteen (as parts of their own video) | 0.15 and 0.19 | 0.10 and 0.16 |
| before the largest fails, and at most afterwards (as parts of the video then) | 0.16 and 0.19 | 0.12 and 0.13 |
| that no near parent held | 0.061 | 0.061 |
| **that came after 0.6 of the delay** | **0.054** | **0.004** |

Newcomers and the loss of the largest provider had been the suspects, and were under a tenth of it. Half of the video is upper layers that come at 0.5 to 0.7 of the delay, just as the wait for a near parent ended.

| an upper layer waits until | crossed, with 1,500 viewers in eight providers; mean of two seeds | efficiency |
| --- | --- | --- |
| an age of 0.6, or 2 refusals | 0.154 | 0.844 |
| 0.7, or 9 | 0.121 | 0.845 |
| 0.8, or 2 | 0.122 | 0.843 |
| **0.8, or 4** | **0.108** | 0.846 |
| 0.9, or 4 | 0.105 | 0.848 |

The base waits as it did. Quality changes a little more often: 1.05 times a minute, against 0.85.

### Newcomers in a poor provider

In `causes/sites/providers`, one provider has only phones. A tracker gave its newcomers mostly phones as contacts, and they lost two segments or more just after their first picture.

| | such viewers in each run |
| --- | --- |
| no labels | 0.03 |
| three contacts in four are near | 0.47 |
| and no wait for near parents while the base is short | 0.38 |
| a newcomer begins with six far parents | 0.33 |
| the half of the contacts that lean to the fast are from anywhere | 0.23 |
| **the last two together** | **0.06**, and 0.10 on fresh seeds |

### Unequal providers

When providers' uploads were very unequal, the rich kept theirs to themselves, and efficiency fell from 0.862 to 0.805. Those with upload to spare now invite children from other providers, which gives 0.855.
While that settles, quality changes 9 to 11 times a minute.

## When a site gives less than the mesh would

A follower used to judge its lead only by that lead's own word, and only once the picture had suffered. `site/judge.go` now has two more tests.

- **Swamped mates.** If requests queue at every mate, and their shares do not add up to the stream, the viewer fetches from outside within 2.5 s. It keeps its mates, and follows again when one has the upload to spare.
  In `causes/sites/few-sharers`, efficiency rose from 0.51 to 0.98. With one sharer and seven who share nothing at 4 Mbps, it is 0.923 (0.933 with no labels), and the site draws 5.5 copies (7.8).
- **The tide.** Its two parents outside tell a follower what anyone gets. A lead that keeps it under that is passed over. Names cost a liar nothing, so after two leads the viewer goes outside itself, and feeds the rest.
  A liar used to hold an office of 30 to the base for good. One with a single name now does for about 20 s, and one with a new name every 5 s spoils about 70 s.

An honest lead behind a narrow line looks just like that liar, and no mate's word can tell them apart. The queue on the line can, since every follower sees it in its outside parents' adverts.
A site that is the whole audience has no such parents, so there a liar can still hold it to the base.

| tried | what happened |
| --- | --- |
| Owe a follower only the layers that its window aimed for | The window drops a layer that nobody offers, so a liar was never found out. |
| Go back inside when the mates' equal shares are enough | Those outside still count as children, so nobody went back: 7.1 copies. |
| Leave mates when an idle way's rate falls below its first guess | Close carriers gained 0.03. But a stalling computer looks the same, and three real browsers left their office. Followers are now exempt, which gives back a quarter of the gain. |
| Prove a way fast with a padded probe | Not built: a shaper's burst passes it at any rate. |

In `extra/narrow-office`, 30 viewers who filled a line of 3 Mbps as they arrived might never form a site, since the base alone is too little video to show 5 Mbps between mates. Behind a full line, 1.5 Mbps is now proof enough.
On one seed of eight it still takes 45 s to form, and 13 viewers are under 99% of the base. With no labels the mean is 19.

A viewer beside a site was thought to keep dialling the followers. In fact they dialled it, though it shared nothing, and it asked the tracker every 3 s for parents that did not exist. A real tab now sends 12 kbit/s there, where it sent up to 21.

## The operator's files

A column headed "Size" may hold masks, counts of addresses or counts of people. It is read only if it can be nothing but masks. Any other column whose numbers fit the addresses as sizes is refused.

The library's `Verify` takes 0.27 s on a database of 12 MB and 1.26 million networks, made from a real one's tree. It insists on a description, which one real publisher leaves out, so that check is set aside.

| damage, in 100 trials each | refused | harmless | passed, with wrong answers |
| --- | --- | --- | --- |
| one bit | 50 | 15 | 35, for at most 59 networks |
| one byte | 53 | 13 | 34, for at most 861 |
| ten bytes, or a sector of zeros | 100 | 0 | 0 |

The format has no checksum. Counting the tree's leaves would catch about 25 more of each 100, but two of three sound files already differ from the count that their size implies.

## Labels cost the door little

A label is 8 bytes of an Introduction, or 16 with providers, and the Hello is no longer than it was. A tracker keeps at most 500 viewers in reach for their sites, and spends at most 2% of its upload on handshakes between mates.
These are from the wire format and the tracker's limits. A visit has not been weighed by the kernel with labels on.

## Guesses that were wrong

| guess | what happened | now |
| --- | --- | --- |
| A short round trip tells an office from a carrier's NAT. | A carrier's viewers can be close, and slow. Their quality fell from 0.83 to 0.60. | The way between mates must prove fast, too. |
| Trust that way until it proves slow. | With the pacer starting at 10 Mbps, 3 runs of 21 lost some of the base. | It starts at 1 Mbps, and nobody leads until it has proved fast. No run then lost any, but efficiency there is 0.015 under that with no labels. |
| A mate answers a probe at once. | A busy lead took 30 to 88 ms, and was taken to be far. | One slow answer does not decide. |
| A new lead knows its download. | It had measured the office's network, and not the line. | It measures again. |
| A lead can draw lots for a contested layer like anyone. | On three seeds of eight, a bad lot kept all fifty from the top layer. | Its chance grows with the square of its mates. |
| A lead has what its line can bring. | Its own download was cut to 1.5 Mbps, and five real viewers on a 200 Mbps line fell from five layers to two. | It is unfit after 6 s of that, and the other four had five again. Its heir stays fit for ten minutes, or a narrow shared line would pass the lead round everyone. |
| One who shares nothing cannot judge its lead, since its own thrift holds it back. | Five behind one sharer with 8 Mbps played 1.4 layers, where release 0.4 gave them 5. Judged by their aim, six of nine left a healthy office as they climbed. | They judge by what they sought of each segment. The five have 5 within a minute, and the nine stay. |
| Name the mates in turn. | A newcomer was led round one clique, and met nobody else. | It hears of the newest, and of one at random. |
| With a CDN, a follower can buy what is late. | All bought at once: 2.96 copies. | The lead buys early: 1.14 to 1.33. |

## Other trials

Each was simulated once or twice during the work, on seeds that were tuned on. `scripts/compare --only sites` runs the saved ones.

| trial | with labels | without |
| --- | --- | --- |
| An office is the whole audience: copies in | 1.1 | 3.79 |
| It arrives in a rush | 1.33 | 4.67 |
| Its line is 3 Mbps: viewers under 99% | 0 | 16 |
| Liars are inside it: copies in | 2.02, and no base lost | |
| Four fifths of it share nothing | 1.23 to 1.46 | |
| The delay is 3 s | 1.38 | |
| Households of a few viewers: efficiency | 0.80 | 0.61 |
| No two of 120 viewers have a label in common: mean efficiency of six seeds | 0.884 | 0.874 |

The last difference is chance. With no topology, four scenarios gave the same bytes of output as before.

## The lab

A shared line is a hub, which takes its packets in order of time, so that a run is the same on any number of cores. That step is serial.

## Verdicts

The runs of 50,000 are one each, on a fresh seed, at f9c05bf0d. That is before the change for newcomers in a poor provider.

| target | verdict |
| --- | --- |
| `crossing_share` under 0.15 at 50,000 | **Met**: 0.119, and 0.891 with no labels. |
| Efficiency falls by at most 0.01 | **Met**: 0.835, and 0.830 with no labels. |
| Nobody under 99% of the base | **Met** for the scored segments. |
| No watcher short, in the whole run | **Missed by 2** of 57,500, where no labels gave none. The record was not kept. Newcomers with only slow near parents are the likely cause, and their mend has been run only at 3,000, where none was short. |
| `hostile` still holds | **Met** with 1,000 viewers: 0.873. On WebRTC, with 600 in five providers, efficiency is 0.762 against 0.767 with no labels, and nobody is under 99% (four seeds). |
| `rtc-office`: at most 2.5 copies, and no base lost | **Met**: 1.25 copies on eight fresh seeds. |
| The same with real viewers | **Met** on eight cores: 1.2 copies, in one run. **Missed** on two busy cores, half of what `make test-office` asks for. There it failed two runs of three (1.2 to 2.6 copies at first), and both runs before these changes (2.4 and 3.8). Viewers short of CPU take their network for a slow one. Nobody lost any base. |
| No site can be surrounded by liars inside it | **Met** where there are viewers outside it. **Missed** for the upper layers of a site that is the whole audience. |
| A close carrier's NAT costs nothing | **Met** for `causes/sites/carriers`: 0.819 against 0.820, each ± 0.004. **Missed by 0.014** in the first minute if the whole audience is behind such NATs, where it was 0.04. Only video can show that the way is slow. |
