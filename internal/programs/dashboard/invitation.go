package dashboard

import (
	"crypto/ed25519"
	"encoding/base64"
	"strings"
)

// InvitationHeader is where an origin that visits a relay says at what address it takes reports.
const InvitationHeader = "Layermesh-Origin"

const invitationContext = "layermesh origin's address\x00"

// Invite returns the value of that header, signed with the broadcaster's key.
func Invite(key ed25519.PrivateKey, tag, address string) string {
	return base64.RawURLEncoding.EncodeToString(ed25519.Sign(key, []byte(invitationContext+tag+address))) + " " + address
}

// OpenInvitation returns the address in one, and whether it is the broadcaster's.
func OpenInvitation(key ed25519.PublicKey, tag, header string) (address string, ok bool) {
	text, address, found := strings.Cut(header, " ")
	signature, err := base64.RawURLEncoding.DecodeString(text)
	return address, found && err == nil && ed25519.Verify(key, []byte(invitationContext+tag+address), signature)
}
