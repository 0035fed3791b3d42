# The page's files are named by their content

Every file of the page has a hash in its name, except `index.html` and the script that sites embed. A page whose player has stopped
reloads itself, but only once it has seen that its host has a newer one.

## The problem

A plain web server sends no `Cache-Control`, so a browser keeps a file for a tenth of its age. A reload asks again only for the page itself.
After an upgrade, a viewer who returned to an exported page was told that it was too old, and two reloads did not help.

## The options

| option | what it costs |
| --- | --- |
| Tell operators to send `no-cache` | Many static hosts cannot, and the guide promises that no header is needed. |
| A hash in the query | It renames nothing, but a CDN that ignores queries then serves the old bytes under the new address. Not tried. |
| A hash in the name (chosen) | Each export leaves about 2.4 MB behind, since a cached page needs its own files to find out that it is old. |
| An embedded script that only imports the hashed one | A round trip before every first picture on other sites. The script is written twice instead, at 92 kB. |

With nginx and files that were a month old, the page of 0.4 plays after one reload. It cannot reload itself, since its code is in the cache.

## When to reload

To reload as soon as the tracker says "too old" fails if the origin is upgraded before the page: the one reload is spent on the old page.
So the page fetches itself, at waits that double from 2 s to 2 minutes, and reloads when the script's name has gone from the answer.
It notes its own name in `history.state` first, so hosts that disagree cause no loop. A sandboxed frame has no `sessionStorage`.

The element never reloads another site's page. It fetches its own script again, which replaces the cached copy for the next load.
