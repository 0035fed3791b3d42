package objects

import (
	"bytes"
	"testing"
	"time"
)

func FuzzReach(f *testing.F) {
	f.Add(Reach{First: 3, Last: 9, Segment: time.Second}.Encode())
	f.Add(Reach{First: 9, Last: 3, Segment: time.Second}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if r := DecodeReach(data); r != (Reach{}) && (!bytes.Equal(r.Encode(), data) || r.First > r.Last || r.Segment <= 0) {
			t.Fatalf("%x is %+v", data, r)
		}
	})
}
