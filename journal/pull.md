# Why viewers ask for each block

**Problem.** Every block has to reach the whole audience within eight seconds, through viewers who leave without warning, whose uplinks
differ by a factor of eighty, and some of whom lie. Somebody has to decide who sends which block to whom.

**Options.** Only the last was built, so there are no numbers for the others. It was the project's starting point, and this entry was written
afterwards. Its figures are from the pages that it names.

- *Push down trees*, one for each stripe of the stream. No advert or request is needed, and a hop costs no round trip. But whoever leaves
  or withholds takes a stripe from everyone below it until the tree is mended, and a viewer's place has to be chosen by an upload that nobody knows.
- *Push coded blocks*, any of which is as good as another. No viewer needs a particular block. But a block that a neighbour has recoded
  cannot be checked against a hash in the manifest, so one liar spoils what honest viewers pass on, and cannot be told from them.
- **Pull.** Parents say what they hold, and each viewer asks for what it lacks. Blocks are passed on unchanged, so each can be
  [checked alone](blocks.md), and a parent that fails costs only the requests that were open with it.

**What it bought.** When the fastest viewers vanish, with over half of the upload, nobody among 200,000 falls under 99% of the base
(`fast-exodus`, in [the results](../docs/results.md#the-targets)). Nothing has to be rebuilt: the same requests go elsewhere.

**What it costs.**

- Every block needs an advert and a request. In a tight mesh, headers, control and handshakes take 12% of the upload, and the base
  [cannot be carried at a cover of 1.13](what-earns-its-place.md).
- Every hop costs an advert's wait and a round trip, so short delays suffer. `cup-final` has an efficiency of 0.936 at 8 s, and
  [0.808 at 3 s](../docs/results.md#size-and-delay).

**Left.** A standing request for a stripe of the base would be a push that the child has chosen, and might recover some of both. It has since
[been built, and removed](standing-requests.md).
