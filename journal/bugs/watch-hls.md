# watch-hls: Any web page could read `watch --hls`

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Showed.** A page open on the same machine could take the video, paid for or not (K45).

**Cause.** Every answer allowed all origins, and any name was answered to.

**Mended.** A request from a page is refused unless `--hls-page` names its origin. So is one for a public name, which a page could have pointed at this machine.

**Tests.** `TestOnlyNamedPagesMayReadTheHLSAddress`.

**Cost.** hls.js needs the flag, and a player on another machine needs an IP address or a local name.
