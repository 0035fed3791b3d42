# sec-201: a retired relay kept the secrets of paid video

**Found by** an independent test of the servers, by reading. **Cause.** Both secrets followed from the signing key alone, and one was the CDN's own path.

**Mend.** Relays have a path of their own, and both change when a relay is retired, or taken out of `relays` or `relay_keys`. [The design](../access-has-a-holder-and-an-end.md) has the cost.
A relay that was listed under 0.3 still knows the CDN's path, which opens no paid video. **Test.** `TestARetiredRelaysSecretsOpenNothing`.
