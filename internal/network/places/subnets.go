package places

// A list of subnets, each with the name of its site, as a spreadsheet saves it.

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"layermesh/internal/network/textfile"
)

const (
	// mostListBytes is room for some 500,000 subnets.
	mostListBytes = 32 << 20
	example       = "write rows such as 203.0.113.0/24,Leeds"
)

// subnets finds the narrowest that holds an address.
type subnets struct {
	sites   map[netip.Prefix]uint64
	lengths []int // that any has, longest first
}

func (s subnets) find(ip netip.Addr) uint64 {
	for _, bits := range s.lengths {
		if prefix, err := ip.Prefix(bits); err == nil && s.sites[prefix] != 0 {
			return s.sites[prefix]
		}
	}
	return 0
}

// row is a line of the list that is not empty.
type row struct {
	line  int
	cells []string
}

func (r row) cell(i int) string {
	if i < 0 || i >= len(r.cells) {
		return ""
	}
	return r.cells[i]
}

// subnetColumn returns the first whose cell begins with a subnet, or else with an address, or -1.
func (r row) subnetColumn() int {
	if i := slices.IndexFunc(r.cells, func(cell string) bool { return addressIn(cell).IsValid() && strings.Contains(cell, "/") }); i >= 0 {
		return i
	}
	return slices.IndexFunc(r.cells, func(cell string) bool { return addressIn(cell).IsValid() })
}

// addressIn returns the one with which a cell begins, if it does.
func addressIn(cell string) netip.Addr {
	first, _, _ := strings.Cut(cmp.Or(append(words(cell), "")...), "/")
	ip, _ := netip.ParseAddr(first)
	return ip.Unmap()
}

func words(cell string) []string {
	return strings.Fields(strings.NewReplacer(",", " ", ";", " ").Replace(cell))
}

// rowsOf splits a text at whichever separator makes most cells of the first row that has a subnet.
func rowsOf(text []byte) (best []row, first int, err error) {
	width := 0
	for _, comma := range ",;\t|" {
		rows, bad := split(text, comma)
		if i := slices.IndexFunc(rows, func(r row) bool { return r.subnetColumn() >= 0 }); i >= 0 && len(rows[i].cells) > width {
			best, first, width, err = rows, i, len(rows[i].cells), bad
		}
	}
	if width == 0 {
		return nil, 0, errors.New("it has no subnet; save it as CSV, and " + example)
	}
	return best, first, err
}

func split(text []byte, comma rune) (rows []row, err error) {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.Comment, reader.FieldsPerRecord, reader.TrimLeadingSpace = comma, '#', -1, comma != '\t'
	for {
		cells, err := reader.Read()
		if err == io.EOF {
			return rows, nil
		} else if err != nil {
			return rows, fmt.Errorf("%w; save it as CSV from a spreadsheet", err)
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		if line, _ := reader.FieldPos(0); cmp.Or(cells...) != "" {
			rows = append(rows, row{line, cells})
		}
	}
}

// The headings of the columns, in order of preference.
var (
	siteHeadings = []*regexp.Regexp{naming(`^site`), naming(`\bsite`), naming(`office|building|campus|location|group`), naming(`name`)}
	anyHeading   = regexp.MustCompile(`(?i)^(\w+ )?(subnet|network|cidr|prefix|range|ip|address|site|office|building|campus|location|group|name)`)
	maskHeading  = regexp.MustCompile(`(?i)mask|range|bits|length|prefix|cidr`)
	addressLike  = regexp.MustCompile(`^(\d+\.\d+[./]|[\da-fA-F]*:[\da-fA-F]*:)`)
	fourDigits   = regexp.MustCompile(`(\d.*){4}`)
)

// naming matches the heading of a column that names a thing, as Site ID does and Site type does not.
func naming(thing string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(` + thing + `)s?.?(name|id|code|number|no)?\W*$`)
}

// columns is where the rows have what, or -1.
type columns struct{ subnet, mask, site int }

// columnsOf goes by a heading, if there is one, and by the first row that has a subnet.
func columnsOf(heading, first row) (columns, error) {
	c := columns{first.subnetColumn(), -1, -1}
	var others []int
	for i := range max(len(first.cells), len(heading.cells)) {
		switch {
		case i == c.subnet || first.cell(i) == "" && heading.cell(i) == "":
		case holdsMasks(heading.cell(i), first.cell(i)):
			c.mask = i
		default:
			others = append(others, i)
		}
	}
	for _, pattern := range siteHeadings {
		if k := slices.IndexFunc(others, func(i int) bool { return pattern.MatchString(heading.cell(i)) }); k >= 0 {
			c.site = others[k]
			return c, nil
		}
	}
	if len(others) > 1 || len(others) == 1 && heading.cell(others[0]) != "" {
		return c, fmt.Errorf("it is not clear which column of line %d names its site; head that one with the word Site", first.line)
	} else if len(others) == 1 && !addressIn(first.cell(others[0])).IsValid() {
		c.site = others[0]
	}
	return c, nil
}

// holdsMasks goes by a column's heading and first cell, which is empty if that row needs no mask.
func holdsMasks(heading, cell string) bool {
	_, isMask := bitsOf(cell)
	return isMask && strings.ContainsAny(cell, "./") || (isMask || cell == "") && maskHeading.MatchString(heading)
}

// bitsOf reads 24, /24 or 255.255.255.0.
func bitsOf(mask string) (bits int, ok bool) {
	if ip, err := netip.ParseAddr(mask); err == nil {
		bits, size := net.IPMask(ip.AsSlice()).Size()
		return bits, size != 0
	}
	bits, err := strconv.Atoi(strings.TrimPrefix(mask, "/"))
	return bits, err == nil && bits >= 0 && bits <= 128
}

// prefixOf reads a subnet, or one address. Its mask may be given apart.
func prefixOf(word, mask string) (netip.Prefix, bool) {
	address, own, hasOwn := strings.Cut(word, "/")
	ip, err := netip.ParseAddr(address)
	bits, ok := ip.BitLen(), true
	if hasOwn || mask != "" {
		bits, ok = bitsOf(cmp.Or(own, mask))
	}
	if ip.Is4In6() {
		ip, bits = ip.Unmap(), bits-96
	}
	prefix, bad := ip.Prefix(bits)
	return prefix, ok && err == nil && bad == nil
}

func readSubnets(path string) (subnets, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > mostListBytes {
		return subnets{}, errors.New("it is over 32 MB; list only the subnets of your own sites")
	}
	text, err := textfile.Read(path)
	if err != nil {
		return subnets{}, errors.Unwrap(err)
	}
	rows, first, err := rowsOf(text)
	if err != nil {
		return subnets{}, err
	}
	var heading row
	for _, r := range rows[:first] {
		if len(r.cells) > 1 && slices.ContainsFunc(r.cells, anyHeading.MatchString) {
			heading = r
		}
	}
	c, err := columnsOf(heading, rows[first])
	if err == nil && c.mask < 0 {
		c.mask, err = unnamedMasks(c, heading, rows[first:])
	}
	s, lines := subnets{sites: map[netip.Prefix]uint64{}}, map[netip.Prefix]int{}
	for i := 0; i < len(rows) && err == nil; i++ {
		if !rows[i].isRemark(c, heading) {
			err = s.add(rows[i], c, lines)
		}
	}
	slices.Sort(s.lengths)
	slices.Reverse(s.lengths)
	return s, err
}

// isRemark reports whether a row is a title, a heading or a total. One with a mistyped address is not, even if a spreadsheet has made a number of that.
func (r row) isRemark(c columns, heading row) bool {
	cell := r.cell(c.subnet)
	mangled := r.line > heading.line && fourDigits.MatchString(cell) && (r.cell(c.site) != "" || !strings.Contains(cell, " "))
	return r.subnetColumn() < 0 && !addressLike.MatchString(cell) && !mangled
}

// checkRest refuses a row whose other columns have an address that would be left out, such as the end of a range. A gateway's would not.
func (r row) checkRest(c columns, listed []netip.Prefix) error {
	for i, cell := range r.cells {
		ip := addressIn(cell)
		if i != c.subnet && i != c.mask && i != c.site && ip.IsValid() && !slices.ContainsFunc(listed, func(p netip.Prefix) bool { return p.Contains(ip) }) {
			return fmt.Errorf("line %d has addresses in two columns, %q and %q; keep one column, and %s", r.line, r.cell(c.subnet), cell, example)
		}
	}
	return nil
}

// add takes a row.
func (s *subnets) add(r row, c columns, lines map[netip.Prefix]int) error {
	cell, name := r.cell(c.subnet), r.cell(c.site)
	switch {
	case c.site >= 0 && name == "":
		return fmt.Errorf("line %d names no site; give one in every row", r.line)
	case cell == "":
		return fmt.Errorf("line %d has its subnet in another column; %s", r.line, example)
	}
	site := keyOf(cmp.Or(name, cell))
	var listed []netip.Prefix
	for _, word := range words(cell) {
		prefix, ok := prefixOf(word, r.cell(c.mask))
		if !ok {
			return fmt.Errorf("line %d: %q is not a subnet; %s", r.line, cell, example)
		}
		if old := s.sites[prefix]; old != 0 && old != site {
			return fmt.Errorf("lines %d and %d put %v in two sites; remove one", lines[prefix], r.line, prefix)
		}
		if s.sites[prefix], lines[prefix] = site, r.line; !slices.Contains(s.lengths, prefix.Bits()) {
			s.lengths = append(s.lengths, prefix.Bits())
		}
		listed = append(listed, prefix)
	}
	return r.checkRest(c, listed)
}
