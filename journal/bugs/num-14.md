# num-14: two origins with one key and name both stayed on air (partly open)

**Found by** the independent review of f5c650e.

**How it showed.** 39 numbers were played with two contents.

**Cause.** Only a higher number was noticed, viewers showed a manifest only as they subscribed, and the alarm was not kept.

**Mend.** A child of the origin shows it any manifest that another parent had first, and a lone tracker shows the one that it keeps. One that was signed since this origin started, and not by it, stops it until it is restarted, whatever its number. An origin does not begin while such manifests keep coming.

**Tests.** `TestARivalThatKeepsInStepOrLagsStopsThisOne`, `TestAnOriginDoesNotBeginBesideALiveRival`, `TestOneOfTwoOriginsStopsAndSaysWhy`, `TestTheOriginIsShownAManifestThatItHasNotNamed`.

**Cost, and what is open.** Both may stop. Until they have a viewer, tracker or encoder in common, neither can know of the other: `TestTwoOriginsWithNothingInCommonSignNoNumberTwice` is expected to fail. HLS gives the two contents [two addresses](relay-2.md).
