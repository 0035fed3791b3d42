# sec-4: 49 MB of traffic made an origin hold 600 MB

Its screen under SCTP is superseded by [native-stack](../native-stack.md), whose own SCTP keeps to the same account.

**Found by** the independent review of f5c650e.

**How it showed.** Sixteen connections sent one-byte fragments of messages that never ended. Data left on a channel that was then reset had no bound at all. By reading, each of 1,024 connections could hold 2 MB in other ways (K36).

**Cause.** SCTP's window counts only payload, while pion keeps each chunk with its whole packet. Its limit on entries counts messages and not their parts, and pion/webrtc does not expose it.

**Mended.** `rtc` no longer uses pion/webrtc. It stacks ICE, DTLS and SCTP itself, which also drops the buffers that were kept for media, and puts a screen under each.
The one under SCTP (`chunks.go`) allows only two ordered streams, and counts what pion must keep, both ways. A connection may hold 6 MB and all 128 MB, beyond which the source that holds most loses its worst.
A DTLS handshake may be 64 KiB, an ICE agent hears from 32 addresses, and 16 connections may be in the middle of a long frame.

That missed messages that have been read, which pion's list keeps until it outgrows its array. After one burst had made the array roomy, a connection held all that it was sent next (18 MB in the test).
They now count for as long as the array may last.

**Tests.** `TestANeighbourCannotMakeItsConnectionHoldMuch`, `TestANeighbourCannotRestartItsAssociation`, those in `rtc/account_test.go`, `TestAnAgentHearsChecksFromOnlySoManyAddresses` and `TestFewLongFramesAreUnfinishedAtOnce`.

**Cost.** The screen knows how pion keeps chunks, so read it again when pion/sctp changes. A browser's own SCTP is not screened.
