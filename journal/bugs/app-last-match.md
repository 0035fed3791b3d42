# app-last-match: an app that reloaded for the next match was given the last

**Found** by an independent test of the clients, at three matches of four.

**Cause.** A match is listed once its first group is whole, and between matches that are back to back the last playlist is kept for a few more. The status waited for neither.

**Fix.** A request for the playlist waits for that group. The status keeps the last match's title for as long as its playlist is served.

**Tests:** `TestARequestWaitsForTheFirstGroupOfTheNextMatch`, `TestTheNextMatchIsToldOfOnlyOnceItsPlaylistIsServed`.
