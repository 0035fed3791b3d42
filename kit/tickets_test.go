package kit

import (
	"errors"
	"testing"

	"layermesh/internal/network/ticket"
)

// failing is an app whose site gives only an error.
type failing string

func (f failing) Ticket(_, _ string) (string, error) { return "", errors.New(string(f)) }

func TestAnAppCanRefuseAViewerWithoutReportingAnOutage(t *testing.T) {
	for app, want := range map[failing]bool{Refused + "please subscribe": true, "please subscribe": false} {
		_, err := fromApp(app)(ticket.Request{})
		if _, refused := errors.AsType[ticket.Refusal](err); refused != want || err.Error() != "please subscribe" {
			t.Errorf("%q gives %#v", app, err)
		}
	}
}
