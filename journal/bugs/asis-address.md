# asis-address: a watermark that goes by a viewer's address alone

**Open. Found** by reading the mend of [asis-etag](asis-etag.md), and shown with a mock CDN.

**Cause.** An ETag must be a hash only where viewers seem to have tokens. But every CDN has a viewer's IP address, and the encoder's two viewers share one,
so nothing that the encoder can see rules a watermark out.

**Tried, and undone.** bf4e16fa asked every stream for a hash, or `--same-for-all`. That closes it. It also stops all sharing, on an upgrade, for each public stream
behind nginx, Apache or a packager's own server, which is the commonest way to try the loader. We judged that worse than the bug, which needs a CDN that marks anonymous viewers and
gives their variants one ETag.

**Test:** `TestAStreamWithNoTokensNeedsAHashInItsETagsToo`, which is expected to fail.
