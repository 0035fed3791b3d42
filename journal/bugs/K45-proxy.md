# K45: a proxy on the origin's machine opened the dashboard to everyone

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Cause.** A request from loopback needed no token, unless it showed signs of a proxy. Only `Forwarded` and `X-Forwarded-For` were taken for such, and nginx by default adds neither.

**Tried first.** More signs were added: HTTP/1.0, `Via`, `X-Real-IP` and any `X-Forwarded-` header. But a proxy that speaks HTTP/1.1, rewrites the host and adds nothing leaves none.
Then the origin asked the kernel whose the connection was. That left a proxy of the origin's own user, and every system but Linux.

**Mended.** Everyone is asked for `admin.token`, and the question to the kernel is gone. The signs now decide only who waits among strangers at an open admin port.

**Cost.** A script that starts an origin and reads its metrics must read the token too, and the operator's browser asks for it once. `doctor` already gave it.

**Test.** `TestAProxyThatLeavesNoSignDoesNotOpenTheDashboard`, and `TestDashboardAndIngestAreClosedToThePublic`, which now wants 401 on loopback.
