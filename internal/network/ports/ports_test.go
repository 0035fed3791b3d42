package ports

import (
	"net"
	"net/netip"
	"testing"
)

// Without their twins, some of 300 would almost surely be the same.
func TestEachIsFreeAndNobodyElseIsGivenIt(t *testing.T) {
	given := map[string]bool{}
	for range 300 {
		address := Loopback()
		if given[address] || netip.MustParseAddrPort(address).Port() >= 32768 {
			t.Fatalf("%s may be another's", address)
		}
		given[address] = true
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
	}
}
