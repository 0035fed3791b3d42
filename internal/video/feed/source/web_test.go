package source

import (
	"bufio"
	"strings"
	"testing"
)

func TestAManifestIsKnownByItsRoot(t *testing.T) {
	for text, want := range map[string]bool{
		"\ufeff<?xml version='1.0'?><!--" + strings.Repeat("All rights reserved. ", 99) + `--><MPD>`: true,
		`<html><MPD>`: false,
	} {
		if head, _ := peek(bufio.NewReaderSize(strings.NewReader(text), longestHead)); isLadder(head) != want {
			t.Errorf("%.40q is misjudged", text)
		}
	}
}
