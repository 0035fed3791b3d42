package rtc

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"layermesh/internal/network/knock"
)

// trackerPassword is no secret. ICE needs one, and only DTLS is trusted.
const trackerPassword = "layermeshlayermeshlayermesh"

// deskName is how a certificate's hash begins. Each stream has its own, so it names the stream too.
type deskName [8]byte

func deskOf(fingerprint [sha256.Size]byte) deskName { return deskName(fingerprint[:]) }

// card is what a visitor gives as the tracker's ICE user name, which is all that a browser can put in a first packet.
type card struct {
	reserves bool // it is not calling yet
	pass     knock.Pass
	desk     deskName
}

// hasTurn reports whether its holder was told to wait. One whose wait is very short just calls.
func (c card) hasTurn() bool { return c.pass.Booked() || c.pass.Wait() > turnEarly }

func (c card) String() string {
	verb := "call"
	if c.reserves {
		verb = "book"
	}
	return fmt.Sprintf("%s%x%x", verb, c.pass[:], c.desk[:])
}

// parseCard reads the user name of a check, in which the visitor's own follows a colon.
func parseCard(username []byte) (c card, ok bool) {
	var fields [len(c.pass) + len(c.desk)]byte
	name, _, _ := bytes.Cut(username, []byte(":"))
	if len(name) != len("call")+2*len(fields) {
		return c, false
	}
	verb := string(name[:len("call")])
	_, err := hex.Decode(fields[:], name[len(verb):])
	c = card{verb == "book", knock.Pass(fields[:]), deskName(fields[len(c.pass):])}
	return c, err == nil && (c.reserves || verb == "call")
}
