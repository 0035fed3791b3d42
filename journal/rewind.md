# A replay borrows the video

**Decided:** a replay plays in the page's own `<video>`, from a Media Source of its own. It takes segments from the tab's last two minutes, or over HTTPS from a relay or the CDN.
The peer goes on with the live stream, and never sees them.

## The problem

The page could only show what was due. A fan who paused lost that time, and one who missed a goal could not see it. But the second promise says that a late segment is never played,
and everything in the peer and the screen is built to keep it.

## Options

Only the chosen ones were built.

| question | chosen | not chosen |
| --- | --- | --- |
| Where does older video come from? | A relay or the CDN, which fetch it once from the archive. | The mesh. Each replaying viewer is at another place, so few could trade, and they would take upload from the live base. |
| Who checks it? | The same Go as the live video, outside the peer. That also gives tickets and the signed list of servers. | The page's JavaScript, which checks only a base, and only at an open broadcast. |
| Which video shows it? | The same one, so volume, captions, full screen and a site's listeners need nothing. | A second one. The return to live would be instant, but phones have few decoders. |
| Which addresses? | `past/`, cached for four hours. | The live ones, which caches must drop within seconds, in case a restored origin uses a number again. |
| Which layers? | All up to the one shown, as the first promise says. | Only the base and the one shown. That would save about half of the bytes of the usual ladder, and is worth doing if that promise is ever reworded. |
| What does `play()` do after a pause? | It returns to live, as released. The player's own button calls `resume()`. | Resuming. A site that pauses for an advertisement would leave its viewers behind, by no choice of theirs. |

## What was wrong at first

Replays ignored `cdn_fill` and `cdn_mbps`, so a goal that made everyone rewind would have taken every layer from a CDN that was set to give only the base.
They now keep to the signed allowance, and are counted in the census.

## What was seen

Real, in Chromium on loopback, one run each:

- The first live segment was reported 0.9 s after the press to return.
- After 135 s a tab held 121 segments. It played for 30 s at the very edge of those, and lost none.
- A tab that shared nothing was paused for 41 s, and left the mesh meanwhile. It went on from the same segment through a relay, at the top layer, with none missing.

No other browser has been tried. A replay on a slow line chooses its layers by how long the last segment took, which has not been measured on one.
