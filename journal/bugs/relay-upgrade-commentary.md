# relay-upgrade-commentary: upgrading relays from 0.5 stopped a television on a commentary

**Found** by an independent test of the clients. hls.js stopped with "media sequence mismatch".

**Cause.** [feed-302](feed-302.md) kept `sound-1.m3u8`, but had it list the segments of whichever label was first. So its addresses differed from 0.5's, and changed whenever the first commentary did, which stops a player just the same.

**Fix.** A position's playlist lists that position's own addresses, as in 0.5. A label's playlist, which the master names, lists the label's.

**Tests:** `TestThePlaylistsOfPositionsKeepTheirReleasedAddresses`, `TestAPlaylistKeepsItsLanguage`.

**Cost.** A relay holds each commentary's and subtitle's recent segments up to twice.
