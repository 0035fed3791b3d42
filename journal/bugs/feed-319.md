# feed-319: the first mends of tracks, holes and stalls broke plain feeds

**Found by** an independent test of those mends. Release 0.5 had none of these.

| how it showed | cause | mend |
| --- | --- | --- |
| An encoder that started in a slate put talkback on air, and one that started in an advert left the match silent. | A lone track was taken for a choice, and its lack of a language for a likeness. | The choice is made afresh when a feed's only track goes. |
| An advert was silent beside a second track with no language. | It could have been that track. | In a playlist it is taken for an advert. In a stream it is still silent. |
| A spare sender with other PIDs was silent. | Each of two tracks had a rival. | The same list is taken in order. |
| Live DASH offered an advert's tracks. | The fullest period was taken. | The language that lasts longest decides. |
| A hole was listed between two adverts, and before a slow one. | A clock 4.6 s ahead, or one late segment, was taken for a loss. | Neither a fresh clock nor one segment is, and dates come first. |
| A live playlist that kept time was said to have lost three minutes. | Any unmarked leap of up to 300 s was a gap. | Beyond 10 s, it must also have come that late. |
| With `low_delay`, a healthy playlist lost 90 of 600 pictures. | Its dates waver, and that looked like a backlog. | A backlog must also come out late. |

**Tests.** `TestATrackIsKnownAgainOnlyIfItCanBeNoOther`, `TestTheTracksThatAreOfferedAreTheProgrammesAndNotAnAdverts`, `TestOnlyWhatALivePlaylistShowsToBeLostAtADiscontinuityIs`, `TestNothingIsDroppedIfOnlyTheDatesWaverOrTheSourceHasPaused`.
