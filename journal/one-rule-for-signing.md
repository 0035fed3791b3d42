# One rule for when the origin may sign

*Superseded by [the-ledger.md](the-ledger.md).*

**Decided.** After a start, the origin hears the witnesses. Then it goes on from the furthest place that any has shown: with the next number
if that place is **known to be the last**, and otherwise past every number that there has been time to use. This supersedes [old-disk](old-disk.md),
whose table of cases signed at once on evidence that might be old. A reuse is worse than a gap, and a gap is worse than a wait.

## The witnesses

| witness | what it proves |
| --- | --- |
| The disk's record | How far this folder knows the broadcast got, and whether it is **whole**: not blank, not a copy, and never shown to be behind. It is made anew for each segment and holds its own time of birth, which no copy keeps. |
| An encoder's **own** receipt, for the segment just before this one | That the next number is unused, or was used for these very bytes, unless another encoder has had a turn. It outlives `encode`, which saves each segment before it is tried: so the next run can repeat the one that was in flight, if a count in the machine's memory shows that its disk kept up. |
| Any other receipt: a standby's, or one from a run that could not save what it had in flight | That the broadcast got at least that far, and in what format. |
| A manifest from a viewer or relay | The same, and which video had that number. It may be old, or replayed on purpose. |
| A manifest from a lone tracker | The same, and that it was sent no later one. An origin whose disk is not whole sends it none. One that has been frozen says so, and is then as a viewer. |

The furthest place is known to be the last if the disk is whole. If it is not, it takes an encoder's own receipt for that place, and a reason to
think that no other encoder had a turn. There are three:

- The origin started too soon after the receipt for any other to have been let in, which takes two segments.
- It started too soon for one that the receipt does not name, which takes five. The standby that it names, if any, has called with its own receipts, and shown that it was never invited to take over.
- A lone tracker shows that place, or the one before it, and nobody shows a later one.

The witnesses get 5 s. The wait is shorter only for an encoder that has not restarted, and whose own receipt is the furthest:

| and also | the wait |
| --- | --- |
| There was no time for another's turn | None |
| Its feed is unbroken, the disk is whole, and no standby is still to call | Until a lone tracker agrees, or a viewer if there is no such tracker, and 0.8 s at most. None if there has never been an audience, or for the second reason above. |

## Why it is safe

**Passing over numbers is safe.** Due times are at least 99.8% of a segment apart, and none is signed over a delay and a segment ahead. So the broadcast's
start, which [every witness gives](bugs/num-16.md), bounds the numbers that were used before this origin started. A jump lands on that bound, and not past it, so the
same holds after any number of jumps.

**The next number is safe if the place is really the last.** A whole disk that is no image has recorded every number before it was announced. An own
receipt with no other encoder's turn leaves only one segment in doubt, and that is the one being handed over. To sign the same bytes in their old
place is always safe, which is how [lost segments](bugs/num-8.md) come back.

**A witness that is late is still heard.** A manifest or receipt that is beyond the disk, or that conflicts with it, marks the record as not whole
before anything more is signed, and the next segment jumps. If a number was reused, the log and the dashboard say so. One that was signed after
this origin started is [a rival's](bugs/num-14.md), and signing stops.

`TestPublisherAgainstAModel` holds the publisher to this over 3,000 seeds: crashes and power cuts at any disk operation; images, copies, blank disks and deleted segments;
two encoders that pause, are cut off and restart; lost answers and receipts; segments in flight; lone trackers that are slow or restart; replays with no honest viewer; other settings; and steps of the clock. `TestFailoversAgainstAModel` puts each crash at a standby's first turn, and may freeze the tracker. After an image, or on a clock that is behind, it
brings an honest viewer within the 5 s. If the image ends where an encoder was cut off, it brings one within 0.8 s and before any replay, which a real audience may not do.

## What no rule can mend

Each is a pair of histories that show the origin exactly the same things, but need different answers. Each has a test that is expected to fail.

| outcome | this history | looks the same as |
| --- | --- | --- |
| [A reuse](bugs/num-5.md) | A disk image, and no witness within the wait | A plain crash at the moment of the image, which must have no gap |
| [A reuse](bugs/num-5.md) | An old disk on a clock that is set back, and no witness of the last segments | The same disk at that earlier time: in effect, an image of the whole machine |
| [A reuse](bugs/num-14.md) | Two origins with no viewer, tracker or encoder in common | One origin |
| [A gap](bugs/num-9.md) | The disk is not whole, and the encoder lost its receipt, or the segment that it had in flight | The same, but with one more segment signed, and held by a viewer who is cut off |
| [A gap](bugs/num-9.md) | The disk is not whole, the outage was long, and no lone tracker remembers | The same, but the encoder was cut off while another had a turn, and the viewers that speak are replaying |
| [A skip](bugs/num-8.md) | Both disks are lost before a viewer has the segment | Any other video in that place |
| [A move of the clock](bugs/num-11.md) | A reboot onto a clock that is ahead, and no encoder or lone tracker that kept the time | A longer outage |

Witnesses can also be wrong together. Say that an encoder was cut off, and another then had a turn, and is gone.

- If the origin comes back with an image from that very moment, when no standby was waiting, it waits 0.8 s at most. With no lone tracker, a replay ends even that. The first row
  covers this: after a plain crash a segment may not be held for over a second, and at a short delay every part of that second costs viewers the base.
- If it comes back with no disk, and every lone tracker missed all that the other encoder signed, it believes them unless an honest viewer speaks within 5 s. A tracker that was cut off sees
  what one sees when the origin dies. To mend that, either no encoder may take over while a tracker is silent, so that one dead machine with both on it ends the broadcast, or no tracker may be believed.

A new name is always safe.

## Why a lone encoder's receipt cannot spare a long outage its gap

Say that a new encoder is let in after a silence of W, and take an outage that is longer than W. In one history the origin died just after it gave receipt N. In the other the encoder was cut off at that moment, a new one
signed N + 1 after W, and then the origin died, and that encoder with it. The first encoder holds the same receipt in both, and has heard the same silence. Whatever is in the receipt, signed or not, was written before the two parted, so it
cannot say that there never *will* be another encoder. Viewers can show manifest N in both. So N + 1 is safe after an outage of W at most, where W is how long a broadcast whose encoder has died must stay off air.
W is 5 s, less a segment by which a receipt may be early. Only someone who would have been told of the second encoder can do better, and that is what a lone tracker is.

## Options turned down

- **A longer W.** Half a minute would cover a quick swap of disks. But an origin with no disk cannot know that no such promise is running, so every new encoder would wait that long, and a real repair takes longer still.
- **Believe an encoder that was refused a connection all through the outage.** So is one whose tunnel is down, or that a firewall rejects, while another has a turn.
- **Have the encoder wait for its own disk.** One that hung would then stop the broadcast.
- **Always wait the 5 s.** Every crash would cost viewers the base, out of a delay of 8 s.
- **Jump after every lost disk.** With a lone tracker it would trade a certain gap for a reuse that takes four faults at once. With none, it is nearly what is done.
- **Jump further, in case the clock is slow.** A margin would cover a broadcast's first jump, up to its size. The next could not tell whether the first had used it, and every gap would be that much longer.
- **Believe a tracker's word of the newest number.** It is unsigned, so a false tracker could use up the numbers. Trackers keep a manifest instead.
- **Write a signed high-water mark ahead to the trackers.** After an image it bounds the numbers, as the start already does, but it cannot say whether those under it were used: a plain crash
  would have to jump too. Only a mark for each segment, acknowledged before that is announced, could. Then a tracker that is down or cut off would stop the broadcast, and so would one that lies.
