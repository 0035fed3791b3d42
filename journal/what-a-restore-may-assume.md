# A restore assumes no relay, and no public link

**Decided.** A log that may have missed orders lists no relay until a command adds each again. A blank disk keeps the link from the bare address until a receipt shows that it was public.

**Problem.** Both were taken to be as the disk or the settings had them, unless a witness said otherwise. With no witness, a restore listed a retired relay and gave it the secrets ([sec-202](bugs/sec-202.md)), or published a link that 0.2 had kept secret ([order-94](bugs/order-94.md)).

| option for relays | why not |
| --- | --- |
| Believe the latest list that a server or viewer shows, as 0.4 did | A list proves what was so when it was signed, and never that no retire followed. |
| List a relay that answers, and shows a list with itself in it | The retired relay can always do that. |
| List one that another server confirms | Two that were retired together confirm each other. A broadcast with one relay needs the command anyway. |
| Put the list's version in receipts | There are none between matches, which is when relays are usually retired. |

**Cost.** One command for each relay after a restore, a move of the folder or `group alone`. Until then the dashboard is amber, and viewers with no UDP have only the CDN. The relays' HLS goes on.
In return the origin no longer listens to viewers' lists, viewers no longer send them, and about 130 lines went. Trackers are still taken back from other servers, since nobody could join without one.

For the link, keeping every rebuilt origin's secret had been rejected, because it took the bare address from the rest. But the rest nearly always have an encoder with a receipt, so only those who lose that too must delete a file.
