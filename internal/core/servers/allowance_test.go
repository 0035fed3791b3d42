package servers

import (
	"bytes"
	"math"
	"testing"
)

func TestAnAllowanceTooLargeToWriteIsUnlimited(t *testing.T) {
	if got := DecodeAllowance(Allowance{Upper: math.Inf(1), Shut: 1}.Encode()); got != (Allowance{Upper: Unlimited, Shut: 1}) {
		t.Errorf("got %+v", got)
	}
}

func FuzzAllowance(f *testing.F) {
	f.Add([]byte{})
	f.Add(Allowance{Upper: 125_000, Shut: 0.3}.Encode())
	f.Add(Allowance{NoReplays: 1, Crowded: 1 << 63, CrowdedShut: 0.5}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		a := DecodeAllowance(body)
		if again := a.Encode(); a.Shut > 1 || len(body) >= len(again) && !bytes.HasPrefix(body, again) {
			t.Errorf("%x was read as %+v", body, a)
		}
	})
}
