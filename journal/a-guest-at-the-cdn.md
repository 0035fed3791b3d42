# The encoder is a guest at the CDN

**Decided.** A file that may not exist is first asked for under an address of the encoder's own, and only after a margin. Each rendition has a
budget, and all that it takes is counted. Names that may hold a secret are hashed. A stream with tokens needs a hash in its ETags.

## Asking early

A cache keeps a 404, and the encoder asked before any player: one with no loader was refused 18 files of 18.

| option | result |
| --- | --- |
| A margin that grows with each 404 | Not enough alone. It learns by spoiling a file, and any stall of the packager spoils more. |
| `HEAD`, or `only-if-cached` | Not tried. nginx turns the first into a `GET` of the same entry by default, and a cache that honours the second says nothing of the store. |
| The lag from `Last-Modified` | Not tried. It is in whole seconds, may be absent, and says nothing of the next stall. |
| Never share DASH that is numbered by the clock | Safe, but it takes the saving from every CDN that has no such fault. |
| **One byte, with a random query, after a margin** | Chosen. In virtual time, with files 0.7, 1.5 and 5 s late, or a stall of 10 s, no viewer's address was asked for early. Before, every late file's was. |

The margin is at least 2 s for files that only the clock lists. A check can cost the packager a whole copy, so we first stopped checking listed files
once eight in a row were there. An independent test then spoiled one late file in 30, so every file is now checked, if the CDN allows it.
A missing file is never asked for twice. It doubles the margin, up to 16 s, and that halves after 30 s, or eight times as long if it was too soon.
At first it could outgrow the playlist, and then nothing was ever shared again. It now stays within that, and a run of files that are missing
even then is an outage, which leaves the margin as it was.

A CDN may leave the query out of its key. If it shows that by an `Age`, or refuses the query, DASH that is numbered by the clock is not shared,
and the cause is named. **If it hides that, or the files are listed, only the margin is left.** No encoder can do better: until it asks for a file, a packager that is on
time and one that is late have given it the same answers, and if every way of asking has one cache entry, the question itself spoils that.
So such a CDN loses a file whenever its packager is later than the margin, as it does for any player that asks by then.

A check now also says `Cache-Control: no-store`, which the standard has every cache obey (RFC 9111, 5.2.1.5), so listed files are checked even where
the query is seen to be ignored. That mends a cache that heeds it. nginx does so only if it is told to, so the bug stays open for the rest.

## The budget

Every request of a rendition passes one meter, in the transport, which allows 12 a second and counts the bytes as they were sent. Video is
budgeted in seconds of the stream, 2.5 a second, since a rendition that has never passed a trial has no known rate. A failed trial is repeated
after up to 30 s, and gives up at its first bad file. We first had an empty budget fail the trial, and saw on reading that long files could then
never save up for one. It waits instead.

| in 240 s of virtual time | before | now, at most |
| --- | --- | --- |
| A weak ETag | 1,051 requests, for 593 files, none counted | 480, for 300, counted |
| A stopped packager | 2,441 requests | 480 |

The origin still counts two copies of what it signs, which is smooth and costs nothing. The rest comes in numbered batches, at most every 5 s and
usually once a minute, and is kept in the plan so that every member has it. A file that is handed over, and is not seen to be signed
within 5 s of its time, is added to those.

## What is never counted

Take two viewers whose last reports are the same, of which one then loads another file before its tab is closed or its line is cut. The origin
receives the same from both, so it must be wrong about one. It counts neither, and the saving is low by at most one report's interval a viewer.
One that leaves in good order could send a last report, and does not. That is the known issue `last-report`.

## Secrets

We first meant to refuse a stream whose names need a part of the encoder's address. But many packagers put a channel's ID in both, and nothing
tells that from a token. So such a pattern and its names are hashed, and a false alarm costs only their legibility. That is done for any text of
six bytes or more from the addresses, headers and cookies, and for any folder of six bytes or more, or word that is not plain. We first looked for words
that seemed random, and missed a quarter of the UUIDs that a master playlist might give out. A token that is short enough to guess at the CDN can
be guessed faster from its hash. Notes have no file's name, and no text from the network's libraries.

## Watermarks

[The lock](the-lock.md) proves that a viewer must trust the ETag, and nginx's let 27 files of 85 through. Refusing only its form would miss every
other that is made from a time or a path. So where a CDN could tell viewers apart, by an address, a header or a cookie, each file's ETag must
contain the start of its MD5, SHA-1, SHA-256 or SHA-512, or the operator must give `--same-for-all`.

A path counts as a token if it has a UUID or a random word, even if that is only a channel's ID. A CDN that goes by IP addresses alone is
[not seen to have tokens](bugs/asis-address.md).

## Backups

Two packagers may give one name to different bytes, and an encoder that has lost the main one cannot know whether viewers have.

| option | result |
| --- | --- |
| Return to the main one sooner | The first file of the backup's already puts a viewer out of the mesh. |
| Never follow a backup | Safe, but nothing is saved for the rest of a match once the main one has died. |
| Give the rendition a longer pattern while it is on the backup | Not built. A standby that still has the main one would undo it at every offer, and each change goes to every viewer. |
| **A track of its own, with names that the main one's files cannot have** | Chosen. The main one is followed throughout, and each viewer finds the swarm of the packager that it uses. |

A backup is followed from 3 s after the one before it fails, until that has been well for five minutes, while the stream has under twelve tracks.
One whose paths are the main one's, at another host, is not shared, though its bytes may be the same. A viewer that is alone in going to a backup
is still taken for one of the main packager's, finds another key, and leaves the mesh.
