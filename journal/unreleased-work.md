# The work that did not land

Commit cf260e37 is a snapshot of the work that followed 47688dc1. CI refused it, because of [a test that failed now and then](bugs/test-20.md).
It is merged with `git merge -s ours`, so `git diff 47688dc1 cf260e37` shows it, and none of it came in by that merge.

| part | what became of it |
| --- | --- |
| The shorter manual, and the journal's folders `bugs` and `runs` | Carried over. |
| Its fixes of bugs | Carried over or replaced, one by one. Each has its entry in [bugs](bugs/README.md). |
| [A second commentary](second-commentary.md), [two matches at once](two-matches.md) and `make install` | Left out, since they are features. The commentary was [ported later](commentaries-and-subtitles.md). |
| [Smaller messages](small-messages.md), and other work on speed | Left out. So its figures, such as [the cup final on real sockets](cup-final-on-real-sockets.md), are not those of today's mesh. |
