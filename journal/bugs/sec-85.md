# sec-85: a good ticket was refused for the type of a claim that nobody reads

**Found by** a model's independent test of the clients.

**How it showed.** With `"sub":42`, or a list for `scope`, a site's tickets were called forged. And `ticket --hls --check` called a token valid whose `until` had passed.

**Cause.** The library parsed every registered claim. The command left `until` out.

**Mend.** Those claims may be of any type, as they already could in a page, and the command counts `until`.

**Tests.** A case each in `TestATicketIsGoodForOneViewerAtOneBroadcastForAWhile` and `TestTicketSignsWhatItWouldAccept`.
