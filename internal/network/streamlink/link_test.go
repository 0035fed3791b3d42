package streamlink

import (
	"net/url"
	"reflect"
	"strings"
	"testing"
)

const key = "key=AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8"

var good = []struct{ link, socket string }{
	{"https://a.example/#" + key + "&name=x&issuer" + key[3:] + "&tickets=https://b.example/api/ticket.php", "wss://a.example/tracker"},
	{"https://a.example/#" + key + "&name=final.&end=1", "wss://a.example/tracker"},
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

func TestALinkSurvivesChatProgramsAndMail(t *testing.T) {
	for _, c := range good {
		want, _ := Parse(c.link)
		page, fragment, _ := strings.Cut(c.link, "#")
		mangled := []string{
			"<" + c.link + ">", "(" + c.link + ").", `"` + c.link + `"`, "“" + c.link + "”", "'" + c.link + "'", "\ufeff " + c.link + "\r\n",
			"Watch here: " + c.link + " at three", "[the final](" + c.link + ")",
			strings.ReplaceAll(c.link, "&", "&amp;"), strings.ReplaceAll(c.link, "&", "&amp;amp;"), strings.ReplaceAll(c.link, "&", "&#38;"),
			page + "#" + fragment[:20] + "\r\n" + fragment[20:], page + "#" + fragment[:20] + "\u200b" + fragment[20:],
			page + "%23" + fragment, page + "#" + url.QueryEscape(fragment), page + "#later=1&" + fragment,
		}
		for _, end := range []string{
			".", "...", "…", ",", "!", "?", ";", ":", ")", "*", "。", "%3E", "%22.", "%E2%80%9D", "%20", "%20at%20three", "&", "#", "#xtor=RSS-1", ":~:text=cup",
			"?utm_source=mail", "&utm_source=mail", "?utm_source=mail&utm_medium=a;b&off=100%", ".?utm_source=mail", "&later=1&later=2", "&name=Ann",
		} {
			mangled = append(mangled, c.link+end)
		}
		for _, s := range mangled {
			if got, err := Parse(s); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%q was read as %+v, %v", s, got, err)
			}
		}
	}
}

func TestATURNServerMayBeTypedWithItsQuestionMark(t *testing.T) {
	l, err := Parse("https://a.example/#" + key + "&name=x&ice=turn:ann:pw@t.example?transport=tcp?utm_source=mail")
	if err != nil || l.ICE[0].URL != "turn:t.example?transport=tcp" {
		t.Errorf("got %v, %v", l.ICE, err)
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
		page + key + "&name=x&tickets=https://b/ticket%3Fa": "has a query",
		page + key + "&name=x&tickets=https://b/log-out":    "begins with ticket",
		page + key + "&name=x&tracker=ftp://b":              "ftp://b",
		page + key + "&name=x&ice=turn:no.user":             "turn:no.user",
		page + key + "&name=x&ice=stun:s:347800":            "stun:s:347800",
		page + key + "&name=x&ice=stun:s:&lone=all":         `"stun:s:"`,
	} {
		if _, err := Parse(link); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a mention of %s", link, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, c := range good {
		f.Add(c.link)
		f.Add("<" + strings.ReplaceAll(c.link, "&", "&amp;") + "?utm_source=mail%3E.")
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
