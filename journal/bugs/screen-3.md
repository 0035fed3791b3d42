# screen-3: a tab that could not open its video kept every segment

**Found by** the independent review of f5c650e.

**How it showed.** A tab opened in the background held the whole broadcast, and showed it late once in front. Without `media-src blob:` a page did the
same, and said "playing".

**Cause.** Segments waited in a chain of promises behind the opening of the Media Source, which in those cases comes late or never.

**Mended.** They wait in a list, and leave it when their time is over, shown or not. A source that is refused stops the player with an error that names the
policy.

**Tests.** `TestATabOpenedInTheBackgroundHoardsNothing` and `TestAPlayerThatMayNotOpenItsVideoSaysSo`.
