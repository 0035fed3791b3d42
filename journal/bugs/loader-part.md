# loader-part: a range was handed over as the whole file

**Found by** an independent test of the loader. Behind an edge that answers a range with its bytes but the status 200, all three players were given 10 kB for a file of 270.

**Cause.** The peer took a 200 for the whole file, and passed it on unchecked. Mending that was not enough: the same run then failed in the same way, since the browser had cached the part, and gave it to the player's own request.

**Mend.** No answer to a range is handed over but as part of a signed file. After a part with the status 200, the guard fetches the file with `cache: "reload"` before the player asks. A range cannot be kept out of the cache instead: the players use XMLHttpRequest, and each header that would do it needs a preflight. A range that is aborted just as such an edge first answers is never seen, and could still be cached. A CDN that ignores ranges now costs one file twice at each try.

**Test.** `TestTheLoaderHandsOverNoPartThatCameWithTheStatus200`, `TestAnAnswerToARangeThatIsSaidToBeTheWholeFileIsNotHandedOver`.
