# order-15: An upgrade published a secret link

**Found** by a review of the known issues.

**Cause.** `/link` is open by default (new-12).

**Fix.** A folder that is converted gets the file `unlisted`, which travels with its secrets.

**Test:** `TestALinkThatWasSecretBeforeAnUpgradeStaysSo`.
