# asis-breaks: a break that overran, or spanned periods, stopped all sharing

**Found** by an independent test of the clients. Personal adverts ran 2 s past their plan, or the second had a period with no event.

**Cause.** A planned end was taken for the end, and an event was looked for only in a file's own period.

**Fix and cost:** A difference within three files of an unmarked end holds every rendition back until the mark comes. If none has after
ten minutes, or the encoder restarts, it is a difference. (At first only its own rendition was held, and a crash forgot it, as an
independent test of the fix showed.) An event covers any period, so a break that is cut short still loses its planned length.

**Tests:** `TestABreakThatOverrunsItsPlanIsLeftOutAndSharingGoesOn`, `TestADoubtAfterABreakStopsEveryRenditionAndOutlastsACrash`,
`TestADifferenceAfterABreakStopsAllSharing`,
`TestAnEventOfDASHCoversLaterPeriods`.
