# ops-103: the doctor passed an exported page that lacked its WebAssembly

**Found by** an independent test of the operator's tools.

**Cause.** A site's own page need not have that file beside it, so its absence was never a fault.

**Fix.** A page whose HTML is the export's must have its scripts and its WebAssembly, whole. **Cost:** the doctor fetches them. A site's own page is still only fetched.

**Test.** `TestAnExportThatLacksAFileIsFound`.
