# sec-40: Parents that all withheld manifests at once cost segments

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Showed.** In a third of the runs of a script, a segment or two. [The older entry](../manifest-withholding.md) has more.

**Cause.** Until a tracker answers, that looks like a choked uplink. The answer discredited the parents, but the verdict that rested on them stood for 4 s more.
And a viewer that was reaching out drew one contact each half second, which was mostly one of those same parents.

**Mended.** A verdict is withdrawn once both of its witnesses are discredited. A viewer draws until it has a contact that it can dial.
It invites no children while nearly all of its parents are discredited, and goes on looking while an older manifest is missing, though a new parent has sent the newest.

**Cost.** None in pictures. It still dismisses its children and falls to the base for some seconds, before the tracker answers.

**Test.** `TestAViewerWhoseParentsAllWithholdManifestsLosesNothing`, and for the verdict `TestItTakesTwoParentsInARowToShowAChokedUplink`.
