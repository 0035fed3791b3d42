# screen-6: a ticket site that hung locked the page out

**Found by** the independent review of f5c650e.

**How it showed.** After a site had left requests unanswered for two minutes, the page never asked it again.

**Cause.** Requests had no time limit, and six of them took every connection that a browser allows to a site.

**Mended.** A request is abandoned after 20 s, so at most two are open.

**Tests.** `TestAPageGetsATicketOnceAHungSiteIsBack`.
