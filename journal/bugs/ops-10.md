# ops-10: the doctor passed an origin that could not start or broadcast

**Found by** a model's independent test of the operator's tools.

**How it showed.** `doctor` exited with 0 for an empty `ingest.token` or `admin.token`, and for an `upload_mbps` under the ladder that the first segment had fixed. With that, the origin refused every segment and said `no_feed`.

**Cause.** `origin.Check` did not read the tokens. Neither it nor the origin held the upload against any ladder but the settings'.

**Mend.** It reads them. Both hold the upload against the saved ladder, so the origin no longer starts with too little.

**Tests.** `TestCheckRefusesAnEmptyToken`, `TestAnUploadUnderTheSavedLadderIsRefused`.
