# num-15: a --new that failed to start changed the link

**Found by** the independent review of f5c650e.

**How it showed.** The next plain restart resumed a broadcast whose link had never been printed.

**Cause.** The name was noted before the ports were opened.

**Mend.** The name and the link are noted last.

**Tests.** `TestANewBroadcastThatFailsToStartKeepsTheLastLink`.
