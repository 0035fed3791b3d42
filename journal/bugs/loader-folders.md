# loader-folders: a token in a leading folder lost two thirds of the saving

**Found by** an independent test of the loader. Each file seemed to be from a new folder.

**Cause.** Only one file in three of an unproven folder is tried, since it may be an advert's.

**Mend.** A part of the folder that differs between two signed files is no longer compared.

**Test.** `TestTheLoaderGivesWayToThePlayersLineAndBuffer` (`tokens`, `advert`).
