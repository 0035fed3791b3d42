# Rushes and queues

**Decided.** A newcomer goes by what its own parents hold and promise, since the votes on the supply are seconds old. It goes back for a first picture only with upload that nobody's base needs.
Nobody dials a node that has just said no, and a queue keeps the parents that it has. All figures are simulated, unless they say otherwise. Other work on the core landed between the sections.

**Problem.** A first picture took 7.7 s in `rtc-tight`, because [going back had broken the base in a rush](first-picture-in-the-mesh.md). [Several small audiences](bugs/base-110.md) had got worse, and at a cover of 1.0 nearly everyone was queued.

## A rush

The trial is `rtc-tight` with 400 viewers in 16 s and an origin of 8 Mbps, scored from the ninth second. Even with no going back, 46 viewers fell under 99% on four seeds.
A trace showed why. For 8 s the votes said 2.3, while the mean of the viewers' own links said 1.4, which was right. So they hurried, took a second layer, and dialled eleven parents.
The mesh then locked into being late: 45% of its upload was idle, and half of the blocks that were 4 s old were on offer nowhere.

| going back, in a mesh that is not roomy | under 99%, a seed | first picture in calm |
| --- | --- | --- |
| never, as it was | 12 | 7.7 s |
| on standby | 82 | 3.8 s |
| on standby, newest first | 50 to 78 | 4.4 to 4.7 s |
| on standby, and only if the parents offer all of each base that is 3.2 s old | 7 | |
| the same, if they offer four fifths of each that is 4 s old | 31 | |
| the same as two rows up, but with haste decided by the votes alone | 35 | |
| **all of each at 3.5 s; own links also set a newcomer's layers and parents; age weighs the same in any mesh** | 1.5 | 3.7 s |

The fifth and sixth rows had the download's estimate switched off, which gave 1.3 for the fourth. A tenth to a quarter of the viewers were taking their parents' queues for a narrow download.
With that mended, and the tide no longer counting what newcomers promise, 800 viewers in 12 s lost nobody on two seeds. At 4,000 viewers a first picture takes 3.8 s, and 4.7 s at the 99th percentile.

**Wrong guesses.** That standby alone would make going back harmless: a newcomer who fetches old blocks has no young ones to pass on. That age should count for less in a late mesh: a weight of 50 was worse than 100, and 150 was best.
Seeds for every idle viewer gained nothing. A viewer that leaves the queue does not go back, since it then started just ahead of the gaps that it should have waited out.

## A deep tight mesh

[Young blocks first](young-blocks-first.md) has since found the cause, and replaced the guards of this section.

At 10,000 viewers, `rtc-tighter` collapsed on a tree that had the changes above, and the deletions [below](#which-rules-earn-their-place): 11% of viewing time was queued, and the base took 5.9 s to reach half of the audience.
No run of 1,500 had shown that. It was not bisected. Two more changes followed, after which the same seed held for 195 s, with nobody evicted or under 99%.

| 1,500 viewers of `rtc-tight` on 3 Mbps; and 500 of `rtc-tighter` | base in hand, in the first | lost a picture, in the second |
| --- | --- | --- |
| as it was | 4.0 s | 4 |
| rare blocks and fast viewers get a higher priority | 4.7 s | 25 |
| **the same, as far as the viewer has time in hand** | 4.6 s | 2 |

In a rush, every newcomer invites the early viewers, who shed only one parent in each review, and so gathered up to eighteen. They now shed half of a surplus at once.
In the ramp of that small `rtc-tighter`, on three seeds, those who lost a picture fell from 20 to 6, and time queued from 0.11 to 0.04. Declining the invitations instead put 34 under 99% in the rush, against 1.

**The margin is thin.** At 10,000, `rtc-tighter` keeps about 3.5 s in hand. Putting back either deleted guard against lateness added 0.1 to 0.3 s. A lower weight for age also trebled the skips in the ramp, and reporting less upload evicted one viewer.
After every uplink was cut by 30% for 7 s, a mesh of 1,200 recovered as soon without them. So at first neither was put back, unless a larger one should lock into being late.

**A larger one did**, on the next seed, so both guards are back. These are whole scenarios. Each cell has the viewers who lost a picture, and then those under 99%.

| | `rtc-tighter`, 10,000 | `rtc-overload`, 5,000 |
| --- | --- | --- |
| 2bd5e111, before all of this entry; seed 53 | not run | 9, 0 |
| neither guard; seed 53 | 2,455, 911 | 6,301, 526; later 8,151, 13 |
| less upload is reported when behind | 7,315, 2,304 | 2,638, 68 |
| that, and age weighs 100 | 5, 1 | 1,672, 17 |
| those, with the old forecast, an unsmoothed upload, and skips that cost a place | | 1,318, 22 |
| both guards, but only for viewers whose appointment is over 30 s away (89a37982); seeds 53 and 54 | 0, 0; 10,570, 77 | |
| both, for everyone once the census samples (6b7625be); seeds 54 to 56 | 0 to 2, 0 | 1,400 to 2,000, 27 to 50 |
| **that, with age at 80, shares within 1.3, and no `layerWait` (e85195cc)**; the same seeds | 1 to 5, 0 | 237 to 291, 8 to 14 |

The last row's three changes were not measured apart. In small audiences the lower weight for age does harm: five seeded tests failed with it alone, and with both guards the audit's `nats` missed
97 to 138 bases, against 0 to 14. A block there needs few hops, so there is nothing to gain by hurrying the young. Hence the guards act only above about 2,000 viewers.
**That is a switch, and not one mechanism.** A mesh that is deep because its origin is small does not get them, and `rtc-overload` is still worse than it was (base-113).
The lesson is that switching rules off in small audiences says nothing of those that exist for depth.

Letting those who are watching hold on to a cover 0.05 lower ended the evictions in the ramp. But in `fast-tenth-leave` over twice as many then lost a picture, so it was not kept.

A second layer does not spread in a tight mesh, where a quarter take it and each has seven parents. Those who take it now keep six more. That gained 0.007 to 0.018 of efficiency with 150 viewers, and nothing with 700. Eleven more gained nothing.

After an outage, the origin could refuse a child's last block of a base until it was due, behind blocks with seconds to spare. It now sends an old base first. `takers-outage` failed on 5 seeds of 12 before, and on none after.

A newcomer 900 ms from everyone held back a whole first picture until a delay after it had reached a tracker, though one was owed sooner. One seed of 64 of `far` failed by that. It now holds none back after 9 s.

## A crowd that brings nothing

The cover takes 8 s to settle after such a crowd, and a trial on standby lasts 3 s. So most of the crowd took places, had a picture, and lost it.
The votes fall exponentially, so their slope says where they will settle.

| while the cover falls, a newcomer goes by | 130 overfill a mesh of 100: time queued, lost a picture | a crowd that leaves a cover of 1.48: under 99%, a seed | the rush: the same |
| --- | --- | --- | --- |
| the cover, less up to 0.25, as it was | 0.26, 3 | 0 | 1.5 |
| its own links | 0.18, 0 | 33 | 42 |
| the greater of those and where the cover will settle | 0.16, 0 | 0.5 | 7 |
| **the same, only if it brings under 0.37 of a base** | 0.17, 1 | 0 | does not apply |

A newcomer's own links read low, so they cannot decide alone. **The cost** is in meshes that stay overfull: more of the crowd get a turn, and so more lose a picture. In `queue-outage` that rose from 8 to 14 a run, while time queued fell from 0.51 to 0.44.
Nobody who was there first lost more. A forecast queues a viewer only once the cover is tight, and several parents say so: otherwise some in a poor corner of a rich mesh were queued.

A viewer in a tight mesh could skip again and again while it was told that it was playing. It is now told `queued` at any skip beyond one in a hundred. **That serves nobody better; it only tells the truth sooner.**
It is why `fast-tenth-leave-less` now has nobody under 99%: about as many segments are skipped there as before.

It does not cover a newcomer whose votes still say that the mesh is roomy. On real processes one skipped twice, 6 s after the crowd came.

## Dialling in vain

In `two-fast`, 22 viewers parted 6,400 times in 140 s. Those who wanted more parents dialled the same slow viewers every second. Those spent their uplinks on handshakes, and offered blocks that they could never send.

| 16 seeds | under 99% | efficiency |
| --- | --- | --- |
| as it was | 8 | 0.722 |
| a node that has no room is left alone for 20 s | 4 | 0.767 |
| no child is taken for under a 28th of a base | 1 | 0.752 |
| **both** | 0 | 0.773 |

A long queue did the same: queued viewers dropped each other, and dialled on. At a cover of 1.0, handshakes took 16% of all upload. Two queued parents now count as one.
With 150 viewers, time queued fell from 0.95 to 0.60 at that cover, and from 0.32 to 0.29 at 1.15.

An uplink cut to 18 kbit/s could not afford a message for each block of the base. It now keeps more requests open, and prefers a parent that it is asking anyway. The explorer's trial 441 went from 36 missed bases on three seeds to none.

## Strict NATs

Strict and open viewers vote on each other's supply. In `turned-away`, strict viewers whose links carried 0.9 to 2 bases believed in 6, and took three layers from the few uplinks that could reach them.

| 8 seeds | runs with a viewer under 99% | efficiency |
| --- | --- | --- |
| as it was | 2 | 0.298 |
| a viewer with poor links may plead for a place | 1 | 0.292 |
| **one that is short of the base aims for no more than its own links carry** | 0 | 0.253 |

Small runs of `rtc-exodus` and `rtc-lopsided` scored the same with it.

It does not mend [K16](bugs/K15.md). In trial 5101535, the open viewers have 50 kbit/s each to give. With the origin, that sends a block to 17 of the 30 strict viewers at most, and about 15 must have it for every open viewer to have a parent that does.
Having starved strict viewers fetch only the youngest blocks cut the open viewers' misses by a quarter, but cost others more in the audit's `nat`. It was not kept.

## Which rules earn their place

Each of 25 switches was thrown at random in 658 runs of small audiences: 36 that had shown faults, and 39 fresh trials of the explorer. These are the changes in the logarithm of the bases missed, ±0.04, when a rule is off.

| rule | misses | |
| --- | --- | --- |
| neighbours are asked to carry blocks both ways | +0.13 | kept |
| an underfed viewer looks for more parents | +0.10 | kept |
| few handshakes until one is answered; a guessed upload counts for little | +0.05 each | kept; the first matters in a rush |
| a viewer that is behind reports less upload | −0.04 | deleted |
| shares are evened out more closely in a tight mesh | +0.03 | deleted |
| no invitations while short of the base; or with discredited parents | +0.02; +0.04 | deleted |
| a thin uplink saves up no handshakes | −0.06 | deleted |
| skips cost a place in a mesh that is not full | −0.04 | deleted |
| old viewers wait out a shortfall | +0.03 | kept: only a large crowd calls on it |
| one that has lost its parents is not queued | −0.04 | deleted, and put back: without it, some in a rich mesh were told that it had no room |
| lost parents are sought; strangers are invited | 0.00; −0.05 | kept: [they show at 1,000 viewers](partition-recovery.md) |
| a queued viewer saves up handshakes; a parent is retired gently | +0.01; +0.02 | kept: each was worth 0.004 of efficiency |

`slow-uplinks` had 83 viewers under 99% on 12 seeds. With all of this, and a tide that no longer counts promises, it has 1 on 6.
Halving the first guess of an uplink cut [base-8](bugs/base-8.md)'s misses at 120 kbit/s to a third. It also put 39 of 400 under 99% in the rush, and delayed a first picture in `rtc-cup-final` by 0.4 s, so it was not kept.
