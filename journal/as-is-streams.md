# Carrying a broadcaster's stream as it is

An encoder follows the broadcaster's HLS or DASH as two viewers, and hands over the files that both were given. The channel's ledger keeps the renditions, and each member runs a swarm for each, which is replaced whenever it cannot go on.
Every file travels under a key made from its own last bytes, so only those whom the CDN admits can read it. This entry is about the servers. [The lock](the-lock.md) supersedes what it says of the key, the cipher and tokens. The figures are real unless they say otherwise.

## The mesh must not open a closed CDN

| option | result |
| --- | --- |
| Ask for a file with no query or cookie, and require tickets if that is refused | The plan, and not built. It cannot see a country block, since the encoder is inside the country. Nor can it see a token in the path, or open files behind closed playlists. It would have called all of those open. |
| Always require tickets | Safe, but every broadcaster would first have to write a ticket service that repeats its CDN's rules. |
| Have the origin give a ticket to whoever shows a file's digest | Not built. The mesh itself gives the next file, so one proof would renew for ever, and the origin's work would grow with the audience. |
| **Encrypt each file under a hash of its name, size and last 4,096 bytes** | Chosen. Viewers already bought the last block of every file, to check that it was theirs, so it costs no request. The core did not change: the origin locks at the ingest, and the driver unlocks. |

The key is only as good as the tail, so the origin leaves out a file whose tail compresses to under 512 bytes. That costs a stream with null packets or filler those files.
Counter mode keeps every offset, so ranges work. It needs no tag, since the manifest has the digests of the locked blocks.

## A stream that differs between viewers

Two sessions find what a server does by cookie or connection. They double what the encoder fetches, which is counted against the saving. They cannot find what goes by the token, since the encoder has one. The key does: another variant has another tail or length, and its range fails the digests.

Leaving out only the file that differs would have been safe too, but each viewer of a watermarked stream would have joined, failed and left. So one difference stops everything for ten minutes. Two things must then not pass for a difference:
a file that is still being written, which is a prefix of the other copy, and a backup packager. At first each session changed to a backup by itself, which would have withheld a sound stream for good.

## Where the swarms are kept

| option | result |
| --- | --- |
| The operator lists a channel for each rendition | Not built. A ladder changes without asking the origin. |
| The encoder tells each member | Not built. Two members would have drawn two names, or signed one number twice. |
| **A bulletin's memo in the channel's ledger** | Chosen. Restarts, groups and standbys needed nothing new. A swarm is a channel in a slot that comes and goes, so trackers take it up by the same invitation. |

A ledger that has lost its past waits for the operator, since it may have missed the end of a match. A swarm has nothing to miss, so it is replaced under a newly drawn name, and no number can be signed twice.
A new ledger cannot begin until all its members answer, so a swarm begins with those that are running, and the leader adds the rest.

## The rollout

Joined viewers hear it as a bulletin, which each member signs for each swarm from the channel's plan. It is not in the swarm's own log, so it arrives even when that is stuck.
Those who are left out have no connection, and must poll. Keeping them in a swarm would have cost them the download of the core. So each answer books the next request a turn, at 50 a second, unless a CDN is asking. Without one, turning the mesh up is slow for a large audience.

A lost or restored disk used to forget `rollout 0`, and so turned the mesh on for all. An encoder could have told the new disk what it last heard, as it does of an unlisted stream. But the command can be the old disk's last act, or come while the encoder is cut off,
and the off switch cannot wait for a witness. So the rollout is then 0 until the operator sets it, as with a match. That costs only CDN bytes. A group that loses one disk is not affected.

## The timetable

Due times are even, and a CDN's files are not.

| what happened | mended by |
| --- | --- |
| Each extra cut added a segment to the delay for good | The ledger leaves out a file that would be due over half a segment later than it need be. That is one file a cut. |
| The first file had waited for the trial, and so put all later ones off by 3.2 to 3.7 s, with files of 6 s | Files that are listed during the trial are not signed. A file is dated by when it was listed. |
| A standby took over after a segment and a half, and all 24 viewers had that file from the CDN | Either encoder's file is the same, so the standby waits 300 ms. |
| The mean of a first six files, with a cut among them, was 7% out, and the swarm was soon replaced | The length is that of most files, if most are alike. |

## How much upload

We had guessed that a swarm needs three copies from the origin, and warned below that. It hardly needs any, since viewers buy from the CDN and pass that on. The dashboard now warns below one.
Simulated, `rtc-loader-close` with 1,000 viewers at dc11d6ae, `saving_of_bound` on seeds 1 to 3:

| copies | 1 | 2 | 3 | 6 | 12 |
| --- | --- | --- | --- | --- | --- |
| least | 0.896 | 0.898 | 0.896 | 0.932 | 0.930 |
| most | 0.903 | 0.909 | 0.909 | 0.937 | 0.936 |

## Real processes

ffmpeg packaged two renditions of 0.8 and 2.5 Mbps in files of 2 s, behind nginx. Native viewers with 10 Mbps of upload asked for each file half a second after it was listed, and compared it with the packager's. All ran on four cores, over loopback. Each is one run.

| | |
| --- | --- |
| From the packager's write to the signature | 74 ms typically, and 127 at most, of 36 |
| From `layermesh rollout` to the last of 24 viewers | 0.12 to 0.21 s, in six changes |
| One origin killed, frozen, and restarted with no ledgers; its encoder and packager killed | No wrong byte in 2,002 files. Sharing was back within 4 s of each return. With no ledgers, new swarms had files after 2.3 s, and viewers, who moved one at a time, were saving 0.86 after 16 s. |
| Three members killed, frozen and wiped in turn, and their tracker killed | No file was missed until two were down at once. |
| Six renditions of 32 Mbps in all, with lists of twelve hours | The encoder took 31% of a core, and fetched 705 MB of lists in 70 s. Looking for a steady list's next file only near its time made that 19% and 403 MB. |

In the group's first run the members' summaries had 312 to 361 MB of files, of about 435. A member that has just returned counts nothing of each viewer's first report, but its figures passed for whole, and the next to return took them up.
It now takes another's until its own census is whole. They then had 406 to 409 MB, and named the 22 s that none had counted.
