# channel-healthz: a relay's /healthz gave away an unlisted channel

**Found** by an independent test of the operator's tools. A stranger joined its `stream` to the key in another channel's link, and played.

**Cause.** The relay hid the name only if it carried several channels itself. Whether the origin had others, it could not know.

**Fix.** It never gives the name. The doctor compares the digest, as it did already. The public `/metrics` had the channel's own name, so a channel is labelled with a digest until an invitation says that it is listed.

**Cost.** The doctor no longer says which other broadcast a relay has. A relay that the origin cannot reach labels even public channels with digests. Whoever guesses a channel's name can still see that it exists.

**Test:** `TestNoPublicPageGivesAwayAnUnlistedLink`, which reads the public pages of an origin, a tracker and a relay.
