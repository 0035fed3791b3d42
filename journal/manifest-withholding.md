# Parents who withhold manifests

**Decided** (02923b1, a5a3c5c, 4919f54). An uplink is a queue, so if anything sent after a request was answered promptly, by anyone, that request is
not waiting in ours. A parent that is slow despite such proof, or refuses a manifest that it offered, is **discredited** for 6 s. It is no witness to
[a congested uplink](congested-uplinks.md), is asked last for manifests, does not count as company, and is the first to go. It still serves blocks and
is not shunned, so an honest parent whose answer was lost pays next to nothing.

**Problem.** [A reviewing model's](runs/audit-findings.md#aa-withheld-manifests) liars served good blocks, and offered manifests that they never sent.
At one in ten, up to 7 in 900 of the rest lost the picture, some for most of a minute. Their victims took their own uplinks for choked, and so blamed
nobody and kept them. Our first answer (1cfe22e) shunned a parent that twice passed over a manifest, and the reviewing model soon had two more tricks. So we
wrote five, and found the harm much greater than we had reported.

In `sitters`, a tenth of 1,000 viewers lie from the start. In `sleepers`, 28% behave for a minute and then turn together. Both are in 32f058c, and
since removed: `SIT=junk TURN=60s layermesh sim scenarios/extra/sleepers.toml --seed 21`. These are the honest viewers under 99% of the base over
seeds 21 to 24, of 3,600 and 2,880. We tuned on seeds 11 to 18, and looked into seed 21 once.

| what the liar does with a request for a manifest | `sitters`, before (a3909a5) | after (b02e585) | `sleepers`, before | after |
| --- | --- | --- | --- | --- |
| *plain*: never sends it | 5 | 0 | 2,875 | 0 |
| *junk*: sends an old one | 0 | 0 | 238 | **1** |
| *refuse*: at once | 0 | 0 | 2,634 | 0 |
| *slow refusal*: after 0.85 s | 46 | 0 | 2,174 | 0 |
| *late*: sends it after 0.85 s | 0 | 0 | 0 | 0 |

Efficiency was 0.53 to 1.13 before, and is 0.98 to 1.14. It can pass 1 because these liars serve blocks. It fell in `sitters` with *plain* (1.03 to
1.00) and *refuse* (1.10 to 0.99), since viewers now part with liars who would have fed them.

**The steps, and what lost.** These are `sleepers`, on the tuning seeds: viewers under 99% in each run.

| | junk | slow refusal | refuse |
| --- | --- | --- | --- |
| before | 52, 90 | 430, 719 | 720, 226 |
| a prompt answer discredits the slow | 6, 11 | 6, 9 | 720, 226 |
| so does a refusal, and the discredited are asked last | 12, 16, 4, 11 | 1, 2, 1, 1 | 0, 0, 0, 0 |
| nor are they company, and starving ends a choke; shunning kept (02923b1) | 12, 14, 5, 11 | | |
| shunning removed | 1, 2, 0, 4, 4 | 2, 4, 1, 0, 1 | |
| **and they go first** (a5a3c5c) | 1, 0, 0, 0, 0 | 0, 0, 0, 0, 0 | |
| and a viewer with under three credible parents seeks more (not kept) | 1, 0, 0, 0, 0 | 0, 0, 0, 0, 0 | |

Shunning did harm, we think because it threw away a source of blocks, and sent the viewer to choose among the same liars. Liars also gathered, because
a spare parent was dropped by its share, and they were fast.

**Wrong guesses.**

- *That a quick handshake shows a clear uplink.* The explorer's seed 1919 failed: a viewer with 12 kbit/s dialled its own children, which takes no
  time because they are connected already, and so discredited every honest parent. Handshakes no longer count. Such a dial still passes for an answer
  in the older rules. Mending that too gave no gain (16 of 104 once-hard seeds failed, against 14), so we left it.
- *That a choked viewer can time no answer*, since it may be to an earlier request for the same piece. Such liars then kept one choked for good,
  beside an honest parent who answered at once. Now only a parent with whom a request was lately abandoned goes untimed.

**The cost to honest meshes** is nothing that we could measure. Of 470 [hard runs](README.md#about-the-figures), 45 failed before and 41 after.

**What was left,** until [sec-40](bugs/sec-40.md). If *every* parent turns at the same moment, a viewer still loses up to five segments in a script, where it lost 19 or more. In eight
such runs of ten, its estimate of its own upload recovers in 25 s. In the other two it does not, while eight of the ten nodes that it can reach are
such liars: as their disgrace runs out, two of them in a row can still make it cut that estimate. It keeps the base, and serves next to nothing. A
viewer over half a second from every tracker and parent has no prompt answers, and so little of this defence. Other seeds showed worse, and led to [two more rules](any-seed.md).
