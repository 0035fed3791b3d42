# sec-204: a redirect told viewers the CDN's secret path

**Found by** an independent test of the CDN. **Cause.** Go's router redirects an address with a doubled slash to the clean one, secret and all, and a CDN passes that on.

**Mend.** Such addresses get 404. **Test.** `TestNoAnswerToACDNHoldsItsSecretPath`.
