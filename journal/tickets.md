# Tickets

**Decided:** a ticket is a JWT (EdDSA, with the viewer's key in `cnf`) that rides with the proof of that key, and is judged by the origin's time.
So the core knows nothing of tickets, no round trip is added, and one check covers trackers, relays, the origin and neighbours.
Before, the link was the only ticket, and could not be taken back.

## What they cost

Simulated, with `sim rtc-cup-final --viewers 2000 --seed N --tickets LIFE`, on the core of 56fddec. The target was to lose at most 0.01 of efficiency, and
nobody fell under 99% in any run. A run is too short for most ten-minute tickets to be renewed, hence the last column.

| efficiency (worst 10 s) | no tickets | 10 minutes | 1 minute |
| --- | --- | --- | --- |
| seed 11 | 0.835 (0.809) | 0.836 (0.817) | 0.836 (0.806) |
| seed 12 | 0.842 (0.830) | 0.841 (0.830) | 0.841 (0.830) |

A ticket travels to the tracker, so it takes none of the origin's upload. Real, with `make kick-off KICKOFF='-rush 30s -tickets'` at c1bc2a4, on a loaded machine: all 33,000
who came at 1,100 a second were introduced within 0.14 s, for 175 MB. Without tickets, it was 0.15 s and 175 MB. A check took 0.16 to 0.37 ms of CPU there (`BenchmarkCheck`).

The request to the site comes before the first visit, so it delays a first picture by as long as it takes. The simulator leaves that out.

## Reading a JWT in the page

The page must stay under 1 MB, and had 39 kB to spare. Real, with `go generate ./internal/programs/web` at eb80358 and one call to each library:

| the WebAssembly, as sent | kB | more |
| --- | --- | --- |
| as it was | 930 | |
| with golang-jwt | 1,357 | 427 |
| with gjson, for the claims alone | 1,089 | 159 |
| with `encoding/json` | 1,043 | 113 |
| with jsonparser | 950 | 20 |

So native programs use golang-jwt, and the page checks the signature with the Ed25519 that it already has and gives the claims to the browser's `JSON.parse`.
The rules are shared, and one table of 21 tokens is run against both.

## Other choices, which were argued and not measured

- **The rule is in each node's own link**, and not in the manifest or the stream's tag. What a viewer strips from its copy changes nobody else's.
  One that swaps the issuer cannot use a real ticket, since it checks its own before showing it.
- **A viewer never withholds a ticket that it thinks expired.** If its clock had leapt, it would never again reach the tracker that would put it right.
- **HLS segments have no token.** A token in their addresses defeats a cache, and a cookie defeats many televisions. Their names hold a digest instead.
- **A television's session is signed by the relays.** Had the token itself opened the variants, it would have had to last the match, for everyone who saw the address.
