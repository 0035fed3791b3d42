# group-21: an image from a time alone signed beside the group that had grown again

It had been listed as a limit. It called the members in its settings only once. If it did hear of a later epoch, it began to catch up, and took its own log again at once.

**Fix.** It now keeps calling them, and takes no log of an earlier epoch than it has heard of.

**Test.** `TestAnImageFromATimeAloneGivesWayToTheGroupThatGrewAgain`.
