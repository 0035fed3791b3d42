# K45: a proxy on the origin's machine opened the dashboard to everyone (partly open)

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Cause.** A request from loopback needs no token, unless it shows signs of a proxy. Only `Forwarded` and `X-Forwarded-For` were taken for such, and nginx by default adds neither.

**Mended.** HTTP/1.0, in which nginx asks by default, is a sign too, as are `Via`, `X-Real-IP` and any `X-Forwarded-` header. The test of the admin port's tokens, in `origin_test.go`, shows it.

A proxy that speaks HTTP/1.1, rewrites the host and adds nothing leaves no sign at all. But it has a user. On Linux the origin asks the kernel whose the connection is, and only its own user, who could read the token anyway, does
without one (`TestAProxyOfAnotherUserDoesNotOpenTheDashboard`, which needs root, and `TestTheKernelSaysWhoseAConnectionIs`).

**Cost.** Under the package, an operator's tunnel and a local monitor need `admin.token`. So does everyone, if the kernel will not say.

**Open.** Such a proxy that runs as the origin's own user, or on another system: `TestAProxyThatLeavesNoSignDoesNotOpenTheDashboard`. The only cure left is to ask everyone for the token, which every script that starts
an origin and reads its metrics would then need. That was not done.
