# The fan chooses the quality

A cap is a rate in kbit/s, which the core applies to the mesh and to HTTPS alike. The origin puts each layer's picture size in the manifest. A paused tab that shares nothing leaves the mesh.

## The problem

Every tab took all that its link could carry: 1.8 GB an hour with the usual ladder, even if it was paused, or its browser asked to save data.

## Options

| question | option | verdict |
| --- | --- | --- |
| The unit of a cap | Layers, in "Let a viewer cap its layers" | Replaced, in "Let a fan choose the quality". The peer fetches a whole delay ahead before the page has seen a ladder, and two layers of the next match may cost twice as much. |
| | A rate | Chosen. The peer is given it at birth. |
| Where sizes come from | The layers that the tab has played | Not built. A phone that starts capped could not name the qualities above its cap. |
| | The manifest's extras | Chosen. It adds 8 bytes to a manifest of three layers. The origin reads the sizes from the video, so encoders need no change. |
| A paused tab | A cap of no layers | Not built. It would still take adverts, manifests and its parents' places, and be counted as a viewer with no picture. |
| | Leaving after 10 s | Chosen. The test counts no message and no request after that. Going on costs a fresh join, and in a full mesh the viewer may then be queued. |

With the usual ladder, the default is now 180 MB an hour for a browser that saves data, and 720 MB on mobile data. A choice made there is stored apart from one made on Wi-Fi.

## What went wrong

The rule that steadies the quality holds a viewer down for 40 s after two falls in two minutes. It took a fan's own choices for such falls: after trying three caps, Automatic stayed at two layers of three.
A choice now resets it.

Turning a phone sideways does not ask for full screen. That could not be tried on a real phone, so the picture fills only the browser's window, and the button does the rest.
