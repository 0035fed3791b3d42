package transport

import (
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

var candidateTypes = []string{Host: "host", Reflexive: "srflx", Relayed: "relay"}

// SDP rebuilds the offer or answer that d was taken from. The side that answers
// is always the DTLS client, which is what every stack chooses.
func (d Description) SDP(offer bool) string {
	setup := "active"
	if offer {
		setup = "actpass"
	}
	lines := []string{
		"v=0", "o=- 1 1 IN IP4 0.0.0.0", "s=-", "t=0 0", "a=group:BUNDLE 0",
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0",
		"a=mid:0", "a=sctp-port:5000", "a=ice-options:trickle", "a=setup:" + setup,
		"a=max-message-size:" + strconv.Itoa(MaxMessage),
		"a=ice-ufrag:" + d.Ufrag, "a=ice-pwd:" + d.Password,
		"a=fingerprint:sha-256 " + strings.ReplaceAll(fmt.Sprintf("% X", d.Fingerprint), " ", ":"),
	}
	for _, c := range d.Candidates {
		lines = append(lines, "a="+c.SDP())
	}
	return strings.Join(lines, "\r\n") + "\r\n"
}

// SDP returns the candidate as addIceCandidate takes it.
func (c Candidate) SDP() string {
	host, related := c.Name, ""
	if c.IP.IsValid() {
		host = c.IP.String()
	}
	if c.Type != Host {
		related = " raddr 0.0.0.0 rport 0"
	}
	// The priority is RFC 8445's formula with its recommended preferences.
	priority := [...]int{Host: 126, Reflexive: 100, Relayed: 0}[c.Type]<<24 | 0xffff<<8 | 0xff
	return fmt.Sprintf("candidate:%d 1 udp %d %s %d typ %s%s",
		crc32.ChecksumIEEE([]byte(host)), priority, host, c.Port, candidateTypes[c.Type], related)
}

// ParseSDP takes a description from the stack's own offer or answer.
func ParseSDP(sdp string) (d Description, ok bool) {
	for line := range strings.Lines(sdp) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); name {
		case "a=ice-ufrag":
			d.Ufrag = value
		case "a=ice-pwd":
			d.Password = value
		case "a=fingerprint":
			digits, _ := strings.CutPrefix(value, "sha-256 ")
			if sum, err := hex.DecodeString(strings.ReplaceAll(digits, ":", "")); err == nil && len(sum) == len(d.Fingerprint) {
				copy(d.Fingerprint[:], sum)
				ok = true
			}
		case "a=candidate":
			d.Add(parseCandidate(strings.Fields(value)))
		}
	}
	return d, ok && d.valid()
}

// parseCandidate returns an invalid candidate for one that is of no use here.
func parseCandidate(fields []string) (c Candidate) {
	if len(fields) < 8 || fields[1] != "1" || !strings.EqualFold(fields[2], "udp") {
		return c
	}
	var err error
	if c.IP, err = netip.ParseAddr(fields[4]); err != nil {
		c.Name = fields[4]
	}
	if port, err := strconv.ParseUint(fields[5], 10, 16); err == nil {
		c.Type, c.Port = CandidateType(slices.Index(candidateTypes, fields[7])), uint16(port)
	}
	return c
}

// Add includes a candidate if it is usable, new, and there is room. A computer
// may have any number of addresses of its own, so those get only half the room.
func (d *Description) Add(c Candidate) bool {
	hosts := 0
	for _, have := range d.Candidates {
		if have.IP == c.IP && have.Name == c.Name && have.Port == c.Port {
			return false
		}
		if have.Type == Host {
			hosts++
		}
	}
	if !c.valid() || len(d.Candidates) == MaxCandidates || c.Type == Host && hosts >= MaxCandidates/2 {
		return false
	}
	d.Candidates = append(d.Candidates, c)
	return true
}
