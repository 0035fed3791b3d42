# ops-81: `doctor`'s remedies ended in a pass for an origin that could not start

**Found by** a model's independent test of the operator's tools.

**How it showed.** Root had begun a broadcast. `doctor` asked for two files to be given back, and then passed, while the service could not open the broadcast's folder.

**Cause.** [ops-51](ops-51.md)'s list left out that folder, the locks and the certificates.

**Mend.** It has them now, and the remedy is one command for the whole data folder. **Test.** `TestWhatOnlyRootMayUseIsFound`.
