# ops-9: a link that had never been fed was stuck once its folder was moved

**Found by** a model's independent test of the operator's tools.

**How it showed.** The origin exited with "no trace", having advised `--new`. That said "has already begun". Neither the program nor the guide gave a way to keep the link.

**Cause.** A copy from before the first segment is just what a backup from before the match would be, so it is rightly not believed. Only the operator can tell the two apart, and [`used`](num-7.md) refuses that word.

**Mend.** Both errors, and the guide, give the way that works: delete the broadcast's line from `used`, and start once with `--new`. It takes a step by hand, since neither other way is safe:

- If `--new` were enough, one that was left in a service's command line would begin again at 1 when that backup was restored after the match had begun.
- A jump that was reckoned from when the link was made would land beyond the bound that the broadcast's own manifests give. A second lost disk could then [reuse a number](num-16.md).

**Test.** `TestALinkThatWasNeverFedOutlivesAMoveOfItsFolder` does as the errors say.
