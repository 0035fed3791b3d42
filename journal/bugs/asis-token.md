# asis-token: the encoder's token was published

**Found** by an independent test of the loader. A token in a folder after the rendition's was in `/tracks`. Reading then found it in the
manifests' names, in the note of a difference, and in errors that quote a redirection.

**Cause.** A pattern had as much of the path as told renditions apart, whatever that was. Notes were errors' own texts.

**Fix and cost:** [a guest at the CDN](../a-guest-at-the-cdn.md). A loader of 0.5 does not share a stream with hashed names.

**Tests:** `TestNothingOfTheEncodersAddressIsPublished`, `TestAnAddressInAnErrorIsNotPublished`, `TestAHashedPatternFitsTheSameFiles`.
