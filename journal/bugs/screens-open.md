# screens-open: Faults of the player's and the dashboard's screens (open)

**Found by** an independent test in Chromium, at a45fed75. None has been traced or mended, and only the first has a test: `TestThePlayerHasAWidthInAFlexRow`.

| steps | what is wrong |
| --- | --- |
| The element is in a flex row. | It has no width, yet downloads. |
| With `fallback-src`, the origin restarts with `--new`. | The backup plays for good. |
| With `fallback-src`, the encoder is killed. | It says "Off air", and does not play the backup. |
| A commentary is chosen, the match ends, and the page is reloaded and rewound. | The main sound plays, with no menus. |
| A viewer who does not share pauses on the waiting screen. | The countdown freezes, and outlasts kick-off. |
| Details is opened in a replay from a relay. | It shows 0.0 Mbps. |
| A finished match is replayed as the next starts. | Hundreds of 404s, and a message about missing video. |
| A paused viewer steps back, then forward to the end, waits, and plays. | It jumps, with no sign that it was behind. |
| On a phone, the relay of a chosen commentary stops. | A banner that cannot be closed covers the picture. |
| The origin freezes for 4 s under an open dashboard. | It says that the token was refused. |
| Channels are added under an open dashboard. | It stays unreachable until it is reloaded. |
| Edit is pressed while another match is being typed. | The text is lost. |
| The dashboard is read before the first match, or just after a restart. | Spare capacity is an amber 0%, or it counts no viewers. |
| A summary is opened. | It lacks its channel, time zone and a way back, and is a bare 404 before any video. |
| `sim` runs with no `--out`, and then `report`. | The run is lost. The report can round a miss up to its target. |
