# Parents who sit on manifests

**Problem.** A *sitter* serves good blocks, and offers manifests that it does not send. [A reviewer found](independent-check.md#the-rule-against-sitting-on-manifests)
that if one viewer in ten did this, up to 7 in 900 of the rest lost the picture, some for most of a minute. Nearly every skip was by a viewer who
had only sitters for parents, and believed that its own uplink was [choked](choked-uplinks.md). The evidence for a choke is that requests are held up,
and any parent can hold up a request. A choked viewer blames nobody and shakes no hands, so it kept them.

Our first answer (1cfe22e) shunned a parent that twice passed over a manifest to send a later block. It was aimed at one trick, and the reviewer soon had two more.
So this time we began by writing five tricks, and a harsher audience, and found that the harm was much greater than we had reported.

| trick | what it does with a request for a manifest |
| --- | --- |
| plain | never sends one that it holds |
| junk | answers with an old manifest |
| refuse | refuses at once |
| slow refusal | refuses after 0.85 s |
| late | sends it after 0.85 s |

In `sitters`, a tenth of 1,000 viewers do this from the start. In `sleepers`, 28% behave well for a minute, and then all turn together. The liars are fast in both.
The tricks and scenarios are in 32f058c, and were removed from the tree afterwards: `SIT=junk TURN=60s layermesh sim scenarios/extra/sleepers.toml --seed 21`.

**What it does now** (`peer/choke.go`; 02923b1, a5a3c5c and 4919f54). It asks what a liar cannot fake. An uplink is a queue, so if *anything* sent after a request
has been answered promptly, by anyone, that request is not waiting there. When no parent answers at all, a tracker will. A parent that is slow in spite of
such proof, or that refuses a manifest which it offered, is **discredited** for 6 s:

- it is no witness to a choke, and if the viewer is starving, the choke ends;
- it is asked for a manifest only if nobody else can be;
- it does not count as company, when the viewer asks whether it is nearly alone;
- it is the first to go when there is a parent too many.

It is still asked for blocks. Nobody is shunned for this any more, so an honest parent whose answer was lost pays next to nothing.

Honest viewers under 99% of the base, summed over seeds 21 to 24, of 3,600 in `sitters` and 2,880 in `sleepers`. We tuned on seeds 11 to 18, and looked into seed 21 once.

| trick | `sitters`, before (a3909a5) | after (b02e585) | `sleepers`, before | after |
| --- | --- | --- | --- | --- |
| plain | 5 | 0 | 2,875 | 0 |
| junk | 0 | 0 | 238 | **1** |
| refuse | 0 | 0 | 2,634 | 0 |
| slow refusal | 46 | 0 | 2,174 | 0 |
| late | 0 | 0 | 0 | 0 |

Efficiency was 0.53 to 1.13 before, and is 0.98 to 1.14. It can pass 1 because these liars serve blocks. It fell in `sitters` with *plain* (1.03 to 1.00) and *refuse* (1.10 to 0.99),
since viewers now part with liars who would have fed them.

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

Shunning did harm. We think that it threw away a source of blocks, and sent the viewer to choose again among the same liars. And liars gathered, because a viewer
with a parent too many dropped the one with the least share to give, who was seldom one of these fast liars.

**Wrong guesses.**

- *That a quick handshake shows a clear uplink.* The explorer's seed 1919 failed: a viewer with 12 kbit/s dialled its own children, which takes no time because they are
  connected already, and so discredited every honest parent. Handshakes no longer count. Such a dial still passes for an answer in the older rules. Mending that too gave no
  gain (16 of 104 once-hard seeds failed, against 14), so we left it.
- *That a choked viewer can time no answer*, since it may be to an earlier request for the same piece. Sitters then kept one choked for good, beside an honest parent who answered
  at once. Now only a parent with whom a request was lately abandoned goes untimed.

**The cost to honest meshes** is nothing that we could measure. Of 470 [hard runs](README.md#about-the-figures), 45 failed before and 41 after.

**What is left.** If *every* parent turns at the same moment, a viewer still loses up to five segments in a script, where it lost 19 or more. In eight such runs of ten, its estimate of its own
upload recovers in 25 s. In the other two it does not, while eight of the ten nodes that it can reach are sitters: as their disgrace runs out, two of them in a row
can still make it cut that estimate. It keeps the base, and serves next to nothing. A viewer over half a second from every tracker and parent has no prompt answers, and so little of this defence.
