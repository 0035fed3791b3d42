# One rule for when the origin may sign

**Decided.** After a start, the origin hears the witnesses. Then it goes on from the furthest place that any has shown: with the next number
if that place is **known to be the last**, and otherwise past every number that there has been time to use. This supersedes [old-disk](old-disk.md),
whose table of cases signed at once on evidence that might be old. A reuse is worse than a gap, and a gap is worse than a wait.

## The witnesses

| witness | what it proves |
| --- | --- |
| The disk's record | How far this folder knows the broadcast got, and whether it is **whole**: not blank, not a copy, and never shown to be behind. It is made anew for each segment and holds its own time of birth, which no copy keeps. |
| An encoder's **own** receipt, for the segment just before this one | That the next number is unused, or was used for these very bytes, unless another encoder has had a turn. It outlives `encode`, whose file is renamed before each segment is tried: so the next run knows if one was in flight. |
| Any other receipt: a standby's, or one from a run that died with a segment in flight | That the broadcast got at least that far, and in what format. |
| A manifest from a viewer, relay or lone tracker | The same, and which video had that number. It may be old, or replayed on purpose. |

The furthest place is known to be the last if the disk is whole. If it is not, it takes an encoder's own receipt for that place, and a reason to
think that no other encoder had a turn: the origin started too soon after the receipt for a standby to have been let in, or the audience shows a
manifest from about then, and none later. A receipt names any standby that was waiting. Until that has called, with its own receipts, the audience cannot shorten the wait.

The witnesses get 5 s. The wait is shorter only for an encoder that has not restarted, and whose own receipt is the furthest:

| and also | the wait |
| --- | --- |
| There was no time for another's turn | None |
| Its feed is unbroken, the disk is whole, and no standby is still to call | Until the first viewer or tracker agrees, and 0.8 s at most. None if there has never been an audience. |

## Why it is safe

**Passing over numbers is safe.** Due times are at least 99.8% of a segment apart, and none is signed over a delay and a segment ahead. So the broadcast's
start, which [every witness gives](num-16.md), bounds the numbers that were used before this origin started. A jump lands on that bound, and not past it, so the
same holds after any number of jumps.

**The next number is safe if the place is really the last.** A whole disk that is no image has recorded every number before it was announced. An own
receipt with no other encoder's turn leaves only one segment in doubt, and that is the one being handed over. To sign the same bytes in their old
place is always safe, which is how [lost segments](num-8.md) come back.

**A witness that is late is still heard.** A manifest or receipt that is beyond the disk, or that conflicts with it, marks the record as not whole
before anything more is signed, and the next segment jumps. If a number was reused, the log and the dashboard say so. One that was signed after
this origin started is [a rival's](num-14.md), and signing stops.

`TestPublisherAgainstAModel` holds the publisher to this over 3,000 seeds: crashes and power cuts at any disk operation; images, copies, blank disks and deleted segments;
two encoders that pause, are cut off and restart; lost answers and receipts; replayed manifests; other settings; and steps of the clock. After an image, or on a clock that is behind, it
brings an honest viewer within the 5 s. If the image ends where an encoder was cut off, it brings one within 0.8 s and before any replay, which a real audience may not do.

## What no rule can mend

Each is a pair of histories that show the origin exactly the same things, but need different answers. Each has a test that is expected to fail.

| outcome | this history | looks the same as |
| --- | --- | --- |
| [A reuse](num-5.md) | A disk image, and no witness within the wait | A plain crash at the moment of the image, which must have no gap |
| [A reuse](num-5.md) | An old disk on a clock that is set back, and no witness of the last segments | The same disk at that earlier time: in effect, an image of the whole machine |
| [A reuse](num-14.md) | Two origins with no viewer, tracker or encoder in common | One origin |
| [A gap](num-9.md) | The disk is not whole, and the encoder lost its receipt, or died with a segment in flight | The same, but with one more segment signed, and held by a viewer who is cut off |
| [A gap](num-9.md) | The disk is not whole, and nobody is watching | The same, but the encoder was cut off while a standby had a turn |
| [A move of the clock](num-11.md) | A reboot onto a clock that is ahead, and no encoder that kept the time | A longer outage |

Witnesses can also be wrong together. Say that an encoder was cut off, and another then had a turn. If the origin comes back with an image from that very moment, when no standby was waiting, or
with a lost disk and only replayed manifests for 5 s, it believes them until an honest viewer speaks. This is a choice: always to wait 5 s would help with the first, and always to
jump after a lost disk would mend the second. A new name is always safe.

## Options turned down

- **Always wait the 5 s.** Every crash would cost viewers the base, out of a delay of 8 s.
- **Jump after a lost disk if a standby has not called.** One that had merely been stopped cost a gap and 11 segments, with the whole audience agreeing.
- **Believe a tracker's word of the newest number.** It is unsigned, so a false tracker could use up the numbers. Trackers keep a manifest instead.

## Not yet tried

If the disk and the encoder's memory go together before a viewer has a segment, [it is lost](num-8.md). That has a cure: the encoder could save each segment before it hands it over.
While its own disk lasts, that would close the loss, and [the gap](num-9.md) for a segment in flight. It would also write all the video twice, and put that in every segment's way.
