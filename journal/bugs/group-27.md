# group-27: a group's metrics said 17 MB sent, for 64

An independent test of the servers found it. What members send each other was not counted.

**Fix.** It now is, without TCP's and TLS's headers. The metric of the upload limit also follows a cut of the line.

**Test.** `TestWhatAMemberSendsTheOthersIsCounted`.
