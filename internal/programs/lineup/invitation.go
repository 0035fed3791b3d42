package lineup

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"layermesh/internal/network/streamlink"
)

const (
	// InvitationPath is where a tracker or relay is told of a channel.
	InvitationPath = "/invitation"
	// RenewalPath is where it is told which of them go on.
	RenewalPath = "/renewal"
	// inviteEvery is how soon one that has been restarted has all its channels again.
	inviteEvery = 2 * time.Second

	invitationContext = "layermesh channel\x00"
	renewalContext    = "layermesh renewal\x00"
	longestInvitation = 64 << 10
)

// invitation asks a server to carry a channel. It is sent after its signature, by the broadcaster's key.
type invitation struct {
	Link string
	At   time.Time
	// Unlisted keeps its name off the server's public pages.
	Unlisted bool `json:",omitempty"`
}

// renewal stands for many invitations, by their marks, and is signed in the same way. It is answered with the marks that the server lacks.
type renewal struct {
	Marks []string
	At    time.Time
}

var errInvitation = errors.New("this is not the broadcaster's invitation")

// markOf returns a short name for all that a server goes by in an invitation. Every member of a group gives the same.
func markOf(link streamlink.Link, unlisted bool) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%q %d %x %t", NameOf(link), link.Stream.Tag(), link.Issuer, unlisted)))
}

func (in invitation) sign(key ed25519.PrivateKey) []byte { return signJSON(key, invitationContext, in) }

func signJSON(key ed25519.PrivateKey, context string, message any) []byte {
	text, _ := json.Marshal(message) // it has nothing that can fail
	return append(ed25519.Sign(key, append([]byte(context), text...)), text...)
}

func openJSON(key ed25519.PublicKey, context string, body []byte, message any) error {
	if len(body) < ed25519.SignatureSize {
		return errInvitation
	}
	signature, text := body[:ed25519.SignatureSize], body[ed25519.SignatureSize:]
	if !ed25519.Verify(key, append([]byte(context), text...), signature) || json.Unmarshal(text, message) != nil {
		return errInvitation
	}
	return nil
}

func open(key ed25519.PublicKey, body []byte) (streamlink.Link, invitation, error) {
	var in invitation
	if err := openJSON(key, invitationContext, body, &in); err != nil {
		return streamlink.Link{}, in, err
	}
	link, err := streamlink.Parse(in.Link)
	return link, in, err
}
