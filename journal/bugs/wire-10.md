# wire-10: one neighbour's flood cost the others packets

**Found by** reading the code.

**Cause.** All connections share a reader, and a packet of fifty tiny chunks in falling order costs it far more than it cost to send. On loopback, 60,000 of those in 1.2 s overflowed the socket, which lost 5,303.

**Mend.** While packets wait, each connection is held to 33,000 chunks a second. The same flood then lost none. Chunks are counted and not timed, since a busy machine would blame an honest parent for its own delays.

**Test.** `TestAFloodTakesLittleOfAReaderThatIsBehind`.

**Limit.** A flood that fills the line, or comes faster than packets can be read and thrown away, still costs everyone.
