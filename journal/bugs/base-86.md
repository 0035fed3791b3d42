# base-86: the mend to base-60 can take a wide, very lossy link for a narrow one (open)

*The rules and tests named here are superseded by [one window of bytes](../download-window.md).*

**Found by** a model's independent test of [that mend](base-60.md), on real processes.

**How it shows.** A link with no limit, 150 ms away, loses 15% of its packets. Its way down then grows by 150 ms. Eight such viewers skipped 85 of 641, the worst 31 of 80, and none without the mend.
With 12% loss, or 10% at 230 ms, it was one in twenty. With 10% at 150 ms, or 15% at 100 ms, it was none.

**Cause**, by reading. After the step no advert is prompt, as behind a short buffer that is full. So too few requests are open for what must be sent again.

**Tried.** Believing that sign only within 120 ms, and not 250, brought it to 1 of 155. But a narrow link at 150 ms then skipped 57 of 67, and not 9 of 40.
The mend stays, since without it every near, narrow download gets almost nothing.

**Test.** `TestALossyLinkWhosePathGrowsLongerIsNotShallow` is expected to fail. It shows the mistake, and not the skips.
