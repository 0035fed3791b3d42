package main

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestALogThatNobodyReadsHoldsNobodyUp(t *testing.T) {
	r, w := io.Pipe()
	q := newLogQueue(w)
	for i := range 2 * mostUnread {
		fmt.Fprintln(q, i)
	}
	lines := bufio.NewScanner(r)
	for i := range mostUnread {
		if !lines.Scan() || lines.Text() != fmt.Sprint(i) {
			t.Fatalf("line %d is %q", i, lines.Text())
		}
	}
	r.Close()
}
