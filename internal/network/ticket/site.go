//go:build !js

package ticket

import (
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// UsualLife is how long a ticket lasts unless its issuer says otherwise. A shorter one shuts
// out a viewer sooner, and costs the site and the mesh more renewals.
const UsualLife = 10 * time.Minute

// refusals are the statuses that are about one viewer. A site gives the others, such as 404 and 429, when it is broken or busy.
var refusals = []int{http.StatusUnauthorized, http.StatusPaymentRequired, http.StatusForbidden}

// FromSite returns a source that asks a broadcaster's site. A user and password
// in the address are sent as Basic authentication.
func FromSite(address string) Source {
	client := &http.Client{Timeout: answerTimeout}
	return func(r Request) (string, error) {
		reply, err := client.PostForm(address, url.Values{"broadcast": {r.Broadcast}, "key": {KeyText(r.Key)}})
		if failure, ok := errors.AsType[*url.Error](err); ok { // without the address, which may hold a secret
			return "", fmt.Errorf("the broadcaster's site could not be reached (%w)", failure.Err)
		} else if err != nil {
			return "", err
		}
		defer reply.Body.Close()
		body, err := io.ReadAll(io.LimitReader(reply.Body, 2*MaxLen))
		switch kind, _, _ := mime.ParseMediaType(reply.Header.Get("Content-Type")); {
		case err != nil:
			return "", errSilent
		case reply.StatusCode/100 == 2:
			return string(body), nil
		case reply.StatusCode/100 == 4 && kind == "text/plain" && len(body) > 0:
			if slices.Contains(refusals, reply.StatusCode) {
				return "", Refusal(body)
			}
			return "", errors.New(string(body))
		}
		return "", fmt.Errorf("the broadcaster's site answered with status %d", reply.StatusCode)
	}
}

// Source returns one that signs its own tickets, for a broadcaster's own servers.
func (i Issuer) Source() Source {
	return func(r Request) (string, error) { return i.Ticket(r.Key, time.Now().Add(UsualLife)), nil }
}
