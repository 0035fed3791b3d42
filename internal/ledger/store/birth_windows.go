package store

import (
	"fmt"
	"os"
	"syscall"
)

// birth goes by the file's number on its volume, since Windows lets a copy keep every one of a file's times.
func birth(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	var info syscall.ByHandleFileInformation
	if syscall.GetFileInformationByHandle(syscall.Handle(f.Fd()), &info) != nil {
		return ""
	}
	return fmt.Sprintf("%x.%x", info.FileIndexHigh, info.FileIndexLow)
}
