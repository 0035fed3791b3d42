package places

// An address with no mask is a subnet of one. That must not be what comes of masks in a column whose heading does not say so.

import (
	"fmt"
	"math/bits"
	"regexp"
	"strconv"
	"strings"
)

// sizeHeading may be over masks, counts of addresses, or counts of people.
var sizeHeading = regexp.MustCompile(`(?i)size`)

// sizes is how a column fits the rows that have an address with no mask.
type sizes struct {
	first         row // of those that have a number in it
	rows, numbers int
	masks, counts int // rows whose address would begin a subnet, if the number were its mask, or the addresses or hosts in it
	either        int
}

func sizesIn(rows []row, subnet, column int) (s sizes) {
	for _, r := range rows {
		address, cell := r.cell(subnet), r.cell(column)
		ip := addressIn(address)
		if !ip.IsValid() || strings.Contains(address, "/") {
			continue
		}
		if s.rows++; !strings.ContainsAny(cell, "0123456789") {
			continue
		}
		if s.numbers++; s.numbers == 1 {
			s.first = r
		}
		begins := func(length int) bool {
			prefix, err := ip.Prefix(length)
			return err == nil && prefix.Addr() == ip
		}
		length, isMask := bitsOf(cell)
		hostBits, isCount := hostBitsOf(cell)
		isMask, isCount = isMask && begins(length), isCount && begins(ip.BitLen()-hostBits)
		s.masks, s.counts, s.either = s.masks+oneIf(isMask), s.counts+oneIf(isCount), s.either+oneIf(isMask || isCount)
	}
	return s
}

func oneIf(so bool) int {
	if so {
		return 1
	}
	return 0
}

// hostBitsOf reads 256 or 254 as 8.
func hostBitsOf(count string) (int, bool) {
	n, err := strconv.ParseUint(count, 10, 32)
	if n%4 == 2 {
		n += 2
	}
	return bits.TrailingZeros64(n), err == nil && n > 4 && bits.OnesCount64(n) == 1
}

// unnamedMasks returns a column of sizes that can only be masks, or -1. It refuses any other that may say how large the subnets are.
func unnamedMasks(c columns, heading row, rows []row) (column int, err error) {
	for i := range max(len(heading.cells), len(rows[0].cells)) {
		title := heading.cell(i)
		if i == c.subnet || i == c.site && title != "" {
			continue
		}
		switch s, sized := sizesIn(rows, c.subnet, i), sizeHeading.MatchString(title); {
		case s.numbers == 0:
		case sized && s.masks == s.numbers && s.counts < s.numbers:
			return i, nil
		case sized || maskHeading.MatchString(title) || 2*s.either > s.rows:
			err = fmt.Errorf("line %d: %q may be the size of the subnet %s; write each subnet with its mask, as 203.0.113.0/24, or as 203.0.113.7/32 for one address",
				s.first.line, s.first.cell(i), s.first.cell(c.subnet))
		}
	}
	return -1, err
}
