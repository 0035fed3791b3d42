package main

import (
	"bytes"
	"os"
	"testing"
)

func TestWhatIsZippedUnzips(t *testing.T) {
	text, err := os.ReadFile("gzip.go")
	if err != nil {
		t.Fatal(err)
	}
	for _, data := range [][]byte{{1}, text, make([]byte, blockSize+2), bytes.Repeat(text, 20)} {
		if zipped := zip(data); !unzipsTo(zipped, data) || len(data) > 1 && len(zipped) > len(data)/2 {
			t.Errorf("%d bytes became %d, which are too many or not the same", len(data), len(zipped))
		}
	}
}
