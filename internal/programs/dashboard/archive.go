package dashboard

import (
	"fmt"
	"time"
)

// ArchiveFull is the cause of a warning that archive_gb is about to delete video.
const ArchiveFull Cause = "archive_full"

// longestBacklog is more than the archive is ever behind on a disk that keeps up.
const longestBacklog = 30 * time.Second

func judgeArchive(f facts) (found []Finding) {
	const meanwhile = " The ledger keeps the video meanwhile, until its own disk is full."
	warn := func(cause Cause, title, text, remedy string) {
		found = append(found, Finding{Cause: cause, Level: Warn, Title: title, Text: text, Remedy: remedy})
	}
	switch a := f.Archive; {
	case a.Problem != nil:
		warn(ArchiveFailing, "The match is not being kept", "This origin cannot add to its archive: "+a.Problem.Error()+". Live viewers are not affected.",
			"Free some space on its disk, or check the disk."+meanwhile)
	case a.Backlog > longestBacklog:
		warn(ArchiveFailing, "The archive is behind", fmt.Sprintf("This origin has yet to archive %v of video. Live viewers are not affected.", a.Backlog.Round(time.Second)),
			"If that grows, check the archive's disk."+meanwhile)
	case a.Low:
		warn(ArchiveFailing, "The archive's disk is nearly full", "This origin's archive has under 1 GB of its disk left, and stops recording when that is gone.",
			"Free some space on its disk, or lower archive_gb.")
	case a.Stranded > 0:
		warn(ArchiveFailing, "Some video cannot be archived", fmt.Sprintf("This origin has %d segments in broadcasts/ that are damaged, or were broadcast under an earlier key.", a.Stranded),
			"If the key has changed, export that broadcast with the key setting naming the earlier one. Then stop the origin, and delete its folder in broadcasts/.")
	case a.Damaged > 0:
		warn(ArchiveFailing, "The archive is damaged", fmt.Sprintf("The disk has damaged %d of this origin's archived segments, and no other member has replaced them.", a.Damaged),
			"Check the disk. An export names the segments; restore their files from a backup, or delete them.")
	}
	if next := f.Archive.NextToGo; next != "" {
		warn(ArchiveFull, "The archive is nearly full", "To keep within archive_gb, this origin deletes its oldest video. The next to go is "+next+".",
			"Export what you want to keep, or raise archive_gb. Untitled video goes first, however new it is, so start each match with a title.")
	}
	return found
}
