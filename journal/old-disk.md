# An origin that comes back with an old or empty disk

**Superseded** by [one-rule-for-signing](one-rule-for-signing.md).

**Decided.** The origin resumes at the next number if the encoder's receipt, or an original disk, says how far it got. On any sign that the disk is
behind, it jumps past every number that the clock allows: a gap, and never a reuse.

**Problem.** After a crash, numbering must resume with **no gap**. After a rollback, **no number may be used twice**. A disk whose last segment is 30
s old may have been down for 30 s, or be an image made 30 s before the origin died. No rule that looks only at the disk and the clock keeps both
promises, so it takes other evidence.

## The evidence

| source | what it proves | how soon |
| --- | --- | --- |
| The encoder's last receipt | Exactly how far the broadcast got. It hands over one segment at a time, so the next number is unused, or was used for the very bytes that it is repeating. | With the first request |
| A manifest shown by a viewer | That it got at least that far. The viewer may be behind, or replaying on purpose. | When a viewer returns: up to 4 s if it is off air |
| The clock | That it got **at most** so far. Due times are at least 99.8% of a segment apart, and none is signed more than a delay and a segment ahead. So any one segment bounds all later numbers. | At once |
| The change time of the folder's lock file | That the folder is a copy, since no tool can set it. It says nothing of a disk image, or on Windows. | At once |

## What the origin does

| the disk | the evidence | outcome |
| --- | --- | --- |
| any | an up-to-date receipt | The next number. No gap, no wait. |
| any | a manifest beyond the disk and any receipt | Past the clock's bound. A gap, and no reuse, whichever manifest was shown. |
| a copy | none | The same, counting from the disk's last segment. |
| empty, and no name was asked for | none | A new random name, so there is nothing to reuse. |
| empty, under a given name | none | Signs nothing; exits after a minute, saying how to begin anew. |
| looks original, last segment not yet due | none | The next number, at once. |
| looks original, last segment overdue | none | Listens for 5 s, then the next number. |

## What is not guaranteed

- **The last two rows.** A disk image, with an encoder that also restarted, and no viewer heard from in time, reuses numbers until
  a viewer turns up; then the origin logs it and jumps. Only a counter off the machine could close this.
- A receipt is taken as up to date if nothing contradicts it. That is wrong if a second encoder fed the broadcast after the
  image was made and the first never heard of it.
- If the disk **and** the last acknowledgement are both lost, the repeated segment gets its old number and has its old bytes, but
  its due time may differ, by up to 0.4% of a segment in a steady feed, unless a viewer has shown the original.
- The bound trusts the clock not to have gone back, and `--new` trusts the operator.

## Options turned down

These were settled by argument, not built.

- **Numbers from the clock.** Never a reuse, but every pause in the feed is a gap.
- **Always pass the clock's bound.** Never a reuse, but every crash that also takes the encoder is a gap.
- **Always listen first.** It makes the common restart 5 s slower, out of an 8 s delay, and still proves nothing.
- **Carry on from the newest manifest shown.** This is the obvious way, and it is wrong: one viewer with an old manifest makes the
  origin sign used numbers. Changing the code to do this fails `TestLostDiskCatchesUpFromTheMesh`.

## Wrong guesses

The first version listened for 3 s, which is less than an off-air viewer's 4 s between visits to the tracker. It also could not
tell a restored backup from the original, although that is the likeliest way to get an old disk; the lock file's time came later.
A false alarm from it, as after `chown -R`, costs at most a gap.

## Measured

`go test -run Killed -v ./cmd/layermesh` kills a real origin 40 times under a live encoder. From starting the process to its first
announcement took 106 ms at the median and 132 ms at worst, most of it the encoder's 100 ms between retries. On two cores with the
race detector it took 129 ms and 246 ms.
