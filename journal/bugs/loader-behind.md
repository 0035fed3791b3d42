# loader-behind: a player that was behind the mesh lost its buffer, and saved nothing

**Found by** the loader's tests, once they no longer sought back to live. Shaka went round `joining` and `resting`.

**Cause.** Files were kept for three segments after they fell due. Each older one was then waited for, for 2 s, in case its manifest was yet to come.

**Mend.** They are kept for 30 s, within 16 MiB. After one wait in vain there is no other, until a manifest names that file or a held one is asked for.

**Test.** `TestFilesAreKeptForAPlayerThatIsBehindAsFarAsMemoryAllows`, `TestAPlayerThatAsksForFilesWhichTheMeshLacksWaitsOnlyForTheFirst`.
