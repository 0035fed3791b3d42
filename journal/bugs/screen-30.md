# screen-30: a key that scrolls the page could turn a refusal into sharing

**Found by** a model's independent test of the packages, relays and page.

**How it showed.** A viewer clicked "Don't share", and pressed Home. The tab then shared with no limit, and remembered that for later visits. The up arrow gave 0.5 Mbps.

**Cause.** The button goes once it is pressed, so the focus was moved to the list of limits. Those keys change a closed list, and one who has used a pointer does not know that it has the focus.

**Mend.** After a pointer's click the focus goes to the picture. From the keyboard it still goes to the list. **Test.** `TestKeysAfterAClickDoNotChangeTheAnswer`.

**Limits.** A viewer who opens the list itself leaves the focus there, as with any list.
