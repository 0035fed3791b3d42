package main

import (
	"bytes"
	"testing"
)

func TestJoinedDataFillsMemoryAsBefore(t *testing.T) {
	const header, other = "\x00asm\x01\x00\x00\x00", "\x01\x01\x00"
	module := func(data string) []byte { return appendVector([]byte(header+other+"\x0b"), []byte(data)) }
	// Out of order: "c" at 67, "d" far off, and "ab" at 63.
	got, err := joinData(module("\x03" + "\x00\x41\xc3\x00\x0b\x01c" + "\x00\x41\x80\x80\x01\x0b\x01d" + "\x00\x41\x3f\x0b\x02ab"))
	if want := module("\x02" + "\x00\x41\x3f\x0b\x05ab\x00\x00c" + "\x00\x41\x80\x80\x01\x0b\x01d"); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}
