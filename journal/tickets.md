# Tickets

**Decided:** a ticket is a JWT (EdDSA, with the viewer's key in `cnf`) that rides with the proof of that key, and is judged by the origin's time.
So the core knows nothing of tickets, no round trip is added, and one check covers trackers, relays, the origin and neighbours.
Before, the link was the only ticket, and could not be taken back.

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
