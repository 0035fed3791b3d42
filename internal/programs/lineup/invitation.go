package lineup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"sync"
	"time"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/chore"
)

const (
	// InvitationPath is where a tracker or relay is told of a channel.
	InvitationPath = "/invitation"
	// inviteEvery is how soon one that has been restarted has all its channels again.
	inviteEvery = 2 * time.Second

	invitationContext = "layermesh channel\x00"
	longestInvitation = 64 << 10
)

// invitation asks a server to carry a channel. It is sent after its signature, by the broadcaster's key.
type invitation struct {
	Link string
	At   time.Time
	// Unlisted keeps its name off the server's public pages.
	Unlisted bool `json:",omitempty"`
}

var errInvitation = errors.New("this is not the broadcaster's invitation")

func (in invitation) sign(key ed25519.PrivateKey) []byte {
	text, _ := json.Marshal(in) // it has nothing that can fail
	return append(ed25519.Sign(key, append([]byte(invitationContext), text...)), text...)
}

func open(key ed25519.PublicKey, body []byte) (streamlink.Link, invitation, error) {
	var in invitation
	if len(body) < ed25519.SignatureSize {
		return streamlink.Link{}, in, errInvitation
	}
	signature, text := body[:ed25519.SignatureSize], body[ed25519.SignatureSize:]
	if !ed25519.Verify(key, append([]byte(invitationContext), text...), signature) || json.Unmarshal(text, &in) != nil {
		return streamlink.Link{}, in, errInvitation
	}
	link, err := streamlink.Parse(in.Link)
	return link, in, err
}

// Invite keeps the servers that a channel lists told of it, until the context ends. The function returns its link, and their addresses.
func Invite(ctx context.Context, client *http.Client, key ed25519.PrivateKey, unlisted func() bool,
	current func() (streamlink.Link, []string)) {
	chore.Every(ctx, inviteEvery, func() {
		link, servers := current()
		body := invitation{link.String(), time.Now(), unlisted()}.sign(key)
		var posts sync.WaitGroup
		for _, server := range servers {
			posts.Go(func() { post(ctx, client, Address(server, Main), body) })
		}
		posts.Wait()
	})
}

// post leaves it to the dashboard to find a server that does not carry the channel.
func post(ctx context.Context, client *http.Client, server string, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, inviteEvery)
	defer cancel()
	address, _ := url.JoinPath(server, InvitationPath) // a link's addresses have been parsed before
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return
	}
	if reply, err := client.Do(request); err == nil {
		reply.Body.Close()
	}
}
