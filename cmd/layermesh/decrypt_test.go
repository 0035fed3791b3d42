package main

import (
	"testing"

	"layermesh/internal/video/encode"
)

func TestOnlyTheFlagOrAPreviewDecrypts(t *testing.T) {
	for c, want := range map[*encodeCmd]bool{{Input: "a.m3u8"}: false, {Input: "a.m3u8", Decrypt: true}: true, {Input: "a.m3u8", Preview: "out"}: true} {
		if settings, err := c.source(encode.Config{}); err != nil || settings.Decrypt != want {
			t.Errorf("with --decrypt=%v and --preview=%q, it is %v (%v)", c.Decrypt, c.Preview, settings.Decrypt, err)
		}
	}
}
