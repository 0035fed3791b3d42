package source

import (
	"bufio"
	"strings"
	"testing"
)

func TestAManifestIsLiveOnlyIfItsRootSaysSo(t *testing.T) {
	for text, want := range map[string][2]bool{
		`<!-- dynamic packaging --><MPD type="static">`:                                                               {true, false},
		"\ufeff<?xml version='1.0'?><!--" + strings.Repeat("All rights reserved. ", 99) + `--><MPD type = 'dynamic'>`: {true, true},
		`<html><MPD type="dynamic">`: {},
	} {
		head, _ := peek(bufio.NewReaderSize(strings.NewReader(text), longestHead))
		if isDASH, isLive := manifestKind(head); [2]bool{isDASH, isLive} != want {
			t.Errorf("%.40q is DASH %t, and live %t", text, isDASH, isLive)
		}
	}
}
