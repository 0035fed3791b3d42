# ops-13: `--out` replaced a record's scenario that had been edited

**Found by** a model's independent test of the operator's tools.

**How it showed.** A change to a record's `scenario.toml` was lost at the next run into that folder, unless it had added a comment.

**Cause.** [A comment](file-3.md) was the only sign of a person's hand that was looked for.

**Mend.** The file's first line has a digest of the rest. One that does not match is not replaced, and the run is refused before it begins.

**Test.** `TestOutKeepsARecordsScenarioThatWasEdited`.

**Cost.** An older record has no digest, so its `scenario.toml` must be removed by hand once.
