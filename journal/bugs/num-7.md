# num-7: --new began a used name again

**Found by** the independent review of f5c650e.

**How it showed.** Once `broadcasts/` had been deleted, `--new` took the same name from 1.

**Cause.** Nothing else recorded the name.

**Mend.** The data folder lists every broadcast that it has had, in `used`.

**Tests.** `TestNewDoesNotBeginANameThatTheFolderRemembers`.

**Later.** [new-9](new-9.md) deals with another data folder.
