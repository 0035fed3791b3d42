# loader-second-look: a slow file was asked for twice, and a blip at the encoder barred every viewer

**Found by** an independent test of the loader's guard. An edge took 5 s to begin each answer for one file, and the player stalled where its twin did not. And while the encoder read a backup packager for a moment, each viewer found a difference, and never shared again.

**Cause.** The guard gave up a silent request only once the buffer was spent, and then began the whole wait again. Every difference was taken for a watermark.

**Mend.** A range that is silent for 0.8 s is given up at once, and a request for the whole file never is. Three such ranges in a row end the stay. A file of another length only backs off, since the end of each later file would show the same fault. A difference at the same length still stands for as long as the page. A file whose range is slow to begin now saves nothing.

**Test.** `TestTheLoaderGivesWayToThePlayersLineAndBuffer`: `patient`, `prompt` and `backup`.
