package doctor

func ownerOf(string) (user uint32, known bool) { return 0, false }

func inGroup(uint32, string) bool { return true }
