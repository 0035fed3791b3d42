# K45: a proxy on the origin's machine opened the dashboard to everyone (partly open)

**Cause.** A request from loopback needs no token, unless it shows signs of a proxy. Only `Forwarded` and `X-Forwarded-For` were taken for such, and nginx by default adds neither.

**Mended.** HTTP/1.0, in which nginx asks by default, is a sign too, as are `Via`, `X-Real-IP` and any `X-Forwarded-` header. The test of the admin port's tokens, in `origin_test.go`, shows it.

**Open.** A proxy that speaks HTTP/1.1, rewrites the host and adds nothing cannot be told from the operator's own tunnel: `TestAProxyThatLeavesNoSignDoesNotOpenTheDashboard`.
The cure is to ask everyone for the token, which every local monitor would then need. That was not tried.
