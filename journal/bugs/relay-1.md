# relay-1: viewers behind one firewall took each other for the mesh

**Found by** the independent review of f5c650e.

**How it showed.** Two viewers behind a firewall that blocks UDP had no picture, beside an empty relay.

**Cause.** The fall-back counted any advert as a parent, and colleagues can reach each other.

**Mend.** It now asks the peer what has come and been checked (`Peer.Intake`). Parents do not count once segments that are known to have been made have not come for 1.6 s, or once the viewer is
queued, or its base late, with fewer than five. With no word that anything was made it stays, so the origin's crash sends nobody to the relays. A viewer that is leaving keeps its place for 8 s more, and takes it up again as soon
as a manifest is overdue, since its parents may have had their video from it. Each such trial is four times as long as the last.

**Tests.** `TestColleaguesBehindOneFirewallGetThePicture`, `TestParentsCountOnlyIfTheyFeedIt`, `TestItKeepsItsPlaceIfItsParentsHadTheirVideoFromIt`.

**Cost.** A viewer that skips twice running in a working mesh now takes a relay's place too.

**A bigger office.** Nine colleagues, each with about a base of upload, took each other for a full mesh, and skipped up to 19 in a row beside an empty relay. Now only parents beyond the viewer's own network count towards
the five, as the tracker sees it, and one with none such goes as soon as a base is late (`TestItTakesUpItsPlaceAsSoonAsColleaguesAreLate`). An office that leaves by five or more public addresses can still pass for a mesh.
