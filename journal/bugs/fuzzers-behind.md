# fuzzers-behind: the viewer's fuzzers sent none of the newer messages

**Found by** a model's review of the code. The stories had no mates, badges, grants, lanes or standing requests, and `core/peer/files` had no fuzzer.

**Cause.** Each message was written out by hand, so every addition to the wire was left out.

**Mend.** A story's messages are filled by type (`lab/script/wild.go`), and `TestAStoryHasEveryKindOfMessageAndManyOfEachDecode` fails if a kind is missing.
The seeds alone now reach 84% of `site`, 72% of `lanes` and 91% of `files`, where the review counted 13%, 8% and 2%. A visit's SCTP and the database of providers have fuzzers too.

Eight fuzzers then ran for one to four minutes each, on one busy core, which was 11,000 to 171,000 inputs. They found nothing. Signed documents in a story never verify, and no story uses a CDN.

**Left.** The review's test of a valid database whose values stand apart fails (`strict-database`). Reading every record in place of the library's check passed it, and the tests of damage.
It was not kept: that check is what refuses half of one-bit faults, the other's rate was not measured, and no publisher is known to write such files.
