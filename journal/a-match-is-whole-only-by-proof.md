# A match is whole only by proof

**Decision.** A match is whole only if one unbroken log has sealed it. A restored log learns its programme from the archive alone, and only the operator puts it back on air. A match ends by the time of its frames.
This supersedes what [What a log in doubt believes](a-programme-in-doubt.md) says of witnesses.

## The problem

In 60 random restores of a single origin of release 0.4, 25 gave a summary that was too low with no doubts, and 5 a false `no holes`. Nine bugs had one cause.
A match was whole unless something said otherwise, and a restored programme was pieced together from what viewers and encoders failed to say.
`match end` also went by arrival, so it cut 13 s of 36 from a playlist, and 7 s from a backlog, with `no holes`.

## The design

| part | what it does | what it mended by itself |
| --- | --- | --- |
| The match's ID in the manifest | The archive files a segment that its catalogue does not know. | A match whose record is lost is still exported, and is not deleted as untitled. |
| The seal | A match has a `Stop`, is no longer `Closing`, and is not `Restored`. A log that comes into doubt marks every match that is open or scheduled. So does a command that reads a copy. | Every false `no holes`. |
| One merge of programmes | The catalogue and the ledger both use it. A match only moves on, and a seal wins unless some record has video outside it. | A played match starting again, losing its title or its number. |
| The hold | No witness lifts it. | A viewer that woke putting an origin on air. |
| The tail | The order ends the match at once. It then takes segments whose first frame is from before the order. | The playlist now gives 36 s of 36, and the backlog all of its 6 s. |
| `Omitted` in the manifest | The source's clock, or the encoders' dates, say what a take-over left out. | `no holes` over a jump of 0.3 s. |
| A file for every minute, and a seal for the count | The counts are apart from the ledger, so the match's seal says nothing of them. | An empty summary beside an archive that survived. |

## How it was checked

`TestRandomRestoresNeverPassAPartOfAMatchOffAsWhole` gives a real origin 30 random orders, backups, restarts and restores in each season. The ledger, the archive and the summaries may each come from another backup, survive or be missing.
What is true comes from the operator's and the encoder's clocks. About 360 seasons had no false `no holes`, no low summary without doubts and no video without an order. An earlier run of 120 called 1,175 answers whole.

| taken out | seasons that then fail |
| --- | --- |
| Marking open and scheduled matches at a restore | 7 of 40. It was 0 of 10 until most seasons began with fixtures. |
| Doubting counts that were not closed | 2 of 10 |
| The tail | 3 of 10 |

The test first counted video against a match that had been sealed, reopened on an older backup, and then restored as sealed. Nothing in that backup can know of it, and the sealed match has all that came before its end, so it no longer counts.

## Options that lost

- **Have `match end` wait for the tail.** This was tried for 0.4. A restore during the wait put the match back on air. Here the state is `Ended` from the first moment, and a restore only stops the tail.
- **Show viewers the match as live until it is sealed.** With a stopped encoder, they would hear of the end a delay late. Moving the end on with each segment needs no change in viewers or relays, since the end is always a delay ahead of them.
- **Put the ID in the manifest's extras.** Those are part of the digest by which a repeat is known, and the leader picks the match after that is taken. A new version that is used only when it has something to say leaves stored video, and every simulated run, as they were.
- **Doubt only the first match after a restore, or only those that were due.** A lost stretch can have started any scheduled match. The price of doubting all is that a moved folder's fixtures are unproved until each is given its time again.
- **Close a count 30 s after its match.** Replays and reports that were held up come later, and a backup from between would be low with no doubts.
- **Let an encoder that was on air to the last lift the hold.** One that was cut off before the end says the same. The price is one command after a lost disk.

## What cannot be known

- A disk image passes for the original until the archive or another node shows a later segment. Whatever it has sealed since is then unsealed.
- A take-over between encoders with no common clock and no dates.
- Release 0.4 kept no seals, so its matches are exported and summed up as before, and are said not to be proved.
