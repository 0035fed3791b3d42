# relay-231: a relay under a path gave televisions 404 in an outage

**Found by** an independent test of the operator's setups. **Cause.** `X-Accel-Redirect` is a path at the proxy, and the relay gave its own, which lacks the part that the proxy takes off.

**Mend.** It puts the path of `--address` first. **Test.** `TestARelayUnderAPathSendsItsProxyBackToThatPath`.
