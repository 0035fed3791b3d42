# screen-330: a site's refusal was ignored if it repeated its first answer

**Found by** an independent test of the page.

**Cause.** With `sharing="off"`, a viewer could still agree in the player. To set `"off"` again changed no attribute, so nothing was done.

**Fix.** Every answer counts.

**Test.** `TestASitesRefusalHoldsThoughItIsTheAnswerThatItGaveBefore`.
