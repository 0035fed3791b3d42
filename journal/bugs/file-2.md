# file-2: `encode --preview` destroyed its own input

**Found by** the independent review of f5c650e.

**Showed.** `encode 1.mp4 --preview .` emptied `1.mp4`, and a misspelt input emptied earlier previews.

**Cause.** As for [file-1](file-1.md).

**Mended.** The same way. A preview cannot be told from a film of the same name, so neither is replaced.

**Tests.** `TestPreviewKeepsItsOwnInput`.

**Cost.** Each preview needs a new folder.
