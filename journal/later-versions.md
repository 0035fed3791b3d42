# Room for later versions

**Decided.** Any message may have additions that a reader skips, and a node talks to any version from its least. [The protocol](../docs/developers/protocol.md#later-versions) has the rules.
Until now each change to a message needed a new version, which turned away every open page and every installed app, and all servers had to stop together.

| question | chosen | rejected |
| --- | --- | --- |
| Where a new field goes | Behind a bit of the first byte, in front of the usual fields. One rule serves the mesh and the transport. | At the end: an Advert, a Request, a Piece and a Proof with a ticket all run to the end of their frame. In a piggyback: an Advert is often one already. Protocol buffers, or a length in each message: every message would pay. |
| What the version byte says | The sender's own. The later node knows what is unsafe, so it refuses, and it learns what its neighbour can read. | The least that can read the message. Nobody would learn who is new enough to be sent something. |
| What a Proof signs | The Challenge's random bytes. | Its version too, as before. A native viewer answers before it has seen the Challenge, and would have guessed wrong. |
| A manifest | Its extras, which the log already carries unread. | A new part. An earlier member would sign other bytes under the same number. |
| Topics from 8 | Passed over. | Kept: a viewer's memory and a tracker's upload would no longer be bounded by eight. Three are still spare. |
| The members' log | An entry may name a least version, and an earlier member refuses it. Raft then keeps that member from leading. | Refusing unknown fields, which would make every addition a stop. |

## What it costs

No message is longer. In 280 simulated runs of each side (`scripts/compare f2a1ae566~1 f2a1ae566 --times 0.125`), all 667 figures were the same.

A stranger gains little. What is passed over draws no answer, is not kept, and does not hold a connection open. A socket's longest message is 256 bytes longer.
Additions do not count as a Hello's padding. An unknown kind no longer gets its sender shunned, so it can be repeated, as the transport's always could.

## The made-up next version

`internal/lab/future` builds a second program by an overlay on the source. It adds to every message, sets spare flags, and sends unknown kinds, topics, extras and JSON fields.
`make test-future` upgrades three members, a tracker and a relay to it in turn, and puts them back, while twelve viewers of both versions join and play.
In each of two runs nobody skipped a segment or was blamed, and the encoder's numbers had no gap. It also starts today's page among such nodes.

- The first of those runs passed, though the next version's viewers took nothing from the origin. They sent it a bulletin before subscribing, which no version may. The test now demands that both versions take from the origin and serve.
- An encoder that repeated a segment to a member of the other version would have been refused for good, since the log's digest covers the extras, and each member works those out for itself. Only the video is now compared.

## What stays

- A group that has lost every disk takes segments back from the encoder. If it has changed release meanwhile, it may sign the same video with other extras.
- A signal's or a Notice's additions go only one hop. What must reach everybody belongs in a manifest or a bulletin.
- The layers' own format, and the ingest, were not looked at.
