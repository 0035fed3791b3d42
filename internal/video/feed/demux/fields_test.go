package demux

import "testing"

func FuzzFieldSeeker(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x42\x01\x01\x01\x60\x00\x00\x01"))
	f.Add([]byte("\xa1\x00\x01\x00\x29\x42\x01\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if new(FieldSeeker).Add(new(Coding), data) {
			t.Error("it wants more than the first piece")
		}
	})
}
