package dashboard

func judgeArchive(f facts) []Finding {
	if f.Archive.Problem == nil {
		return nil
	}
	return []Finding{{
		Cause: ArchiveFailing, Level: Warn, Title: "The match is not being kept",
		Text:   "This origin cannot add to its archive: " + f.Archive.Problem.Error() + ". Live viewers are not affected.",
		Remedy: "Free some space on its disk, or check the disk. What is older than history_s by then will be missing from exports.",
	}}
}
