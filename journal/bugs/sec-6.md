# sec-6: a doctored link sent a stranger the site's answers

**Found by** the independent review of f5c650e.

**How it showed.** With a stranger's `cdn=` in the link, one click on TV sent it a television's token. With `tickets=` changed too, it got what another
page of the site tells a viewer who is logged in.

**Cause.** The page put whatever the site answered into whatever address the link named.

**Mended.** The origin signs the CDN, or else the relays, of a link that needs tickets, as `hls=`. The page gives out an address only if that signature is
the stream's, and the answer is an HLS token for that same stream. A stranger who signs with a key of its own can therefore get no token that is of use.
Having the site check the address would have left every existing site open.

**Tests.** `TestADoctoredLinkIsSentNothingFromTheSite` and `TestOnlyTheServersThatTheOriginNamedAreVouchedFor`.

**Cost.** Such a link is 91 characters longer. If its relays or CDN are edited by hand it still plays, but the page offers no address for a television.
