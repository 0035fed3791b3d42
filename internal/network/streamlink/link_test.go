package streamlink

import (
	"reflect"
	"strings"
	"testing"
)

const key = "key=AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8"

var good = []struct{ link, socket string }{
	{"https://a.example/#" + key + "&name=x&issuer" + key[3:] + "&tickets=https://b.example/api/ticket.php", "wss://a.example/tracker"},
	{"http://127.0.0.1:8080/#" + key + "&name=final", "ws://127.0.0.1:8080/tracker"},
	{"https://a.example/live/#" + key + "&name=cup+final%26more", "wss://a.example/live/tracker"},
	{"https://cdn.example/p.html#" + key + "&name=x&tracker=https://a.example&tracker=http://b.example:81", "wss://a.example/tracker"},
	{"https://a.example/#" + key + "&name=x&ice=stun:s.example&ice=turn:ann:p%253Aw@t.example:3478%3Ftransport%3Dtcp", "wss://a.example/tracker"},
}

func TestLinksReadBackAsWritten(t *testing.T) {
	for _, c := range good {
		l, err := Parse(c.link)
		if err != nil {
			t.Fatal(err)
		}
		if l.String() != c.link || l.Socket(0) != c.socket {
			t.Errorf("%s came back as %s, with socket %s", c.link, l, l.Socket(0))
		}
	}
}

func TestALinkSurvivesTheQueryThatASocialNetworkAdds(t *testing.T) {
	l, err := Parse("https://a.example/live/?utm_source=feed#" + key + "&name=x")
	if err != nil || l.Socket(0) != "wss://a.example/live/tracker" {
		t.Errorf("the socket is %s, %v", l.Socket(0), err)
	}
}

func TestBadLinksSayWhatIsWrong(t *testing.T) {
	const page = "https://a.example/#"
	for link, want := range map[string]string{
		"a.example":                    "not an address",
		page:                           "one key=",
		page + key:                     "one name=", // the shell took the &
		page + "key=AAEC&name=x":       "cut short",
		page + key + "&name=x&issuer=": "its issuer",
		page + key + "&name=x&tickets=https://b/log-out": "begins with ticket",
		page + key + "&name=x&colour=red":                `"colour"`,
		page + key + "&name=x&tracker=ftp://b":           "ftp://b",
		page + key + "&name=x&ice=turn:no.user":          "turn:no.user",
		page + key + "&name=x&ice=stun:s:347800":         "stun:s:347800",
		page + key + "&name=x&ice=stun:s:":               `"stun:s:"`,
	} {
		if _, err := Parse(link); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a mention of %s", link, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, c := range good {
		f.Add(c.link)
	}
	f.Fuzz(func(t *testing.T, s string) {
		l, err := Parse(s)
		if err != nil {
			return
		}
		if again, err := Parse(l.String()); err != nil || !reflect.DeepEqual(l, again) {
			t.Errorf("%#v came back as %#v, %v", l, again, err)
		}
	})
}
