package streamlink

import (
	"net/url"
	"strings"
)

// punctuation is what a sentence may put straight after a link. A browser percent-encodes some of it.
const punctuation = ".,;:!?*)]}>\"'`…’”»。，）"

// repairs undo what is done inside a link: lines that were wrapped, invisible places to break them, and HTML's escapes.
var repairs = [][2]string{
	{"\r", ""}, {"\n", ""}, {"\u200b", ""}, {"\u00ad", ""}, {"\ufeff", ""},
	{"&amp;amp;", "&"}, {"&amp;", "&"}, {"&#38;", "&"},
}

// unwrap returns the link that is in some text, without what was put around it or done to it.
func unwrap(s string) string {
	for _, r := range repairs {
		s = strings.ReplaceAll(s, r[0], r[1])
	}
	if at := strings.Index(s, "http"); at > 0 && !strings.Contains(s[:at], "#") {
		s = s[at:]
	}
	page, fragment, found := strings.Cut(s, "#")
	if !found {
		if page, fragment, found = strings.Cut(s, "%23"); !found {
			return strings.TrimSpace(s)
		}
	}
	if !strings.Contains(fragment, "=") { // it was all escaped once more
		fragment = unescape(fragment)
	}
	// A link has none of these. The last is a browser's own, for a piece of text to scroll to.
	for _, end := range []string{" ", "\t", "%20", "#", ":~:"} {
		fragment, _, _ = strings.Cut(fragment, end)
	}
	return page + "#" + trimPunctuation(fragment)
}

// TrimAddress returns a server's address without the punctuation of the sentence that it ended. A bracket may be an IPv6 address's own.
func TrimAddress(s string) string {
	return strings.TrimRight(strings.TrimSpace(s), strings.ReplaceAll(punctuation, "]", ""))
}

func trimPunctuation(s string) string {
	for before := ""; before != s; {
		before, s = s, strings.TrimRight(s, punctuation)
		for _, mark := range punctuation {
			s = strings.TrimSuffix(s, url.QueryEscape(string(mark)))
		}
	}
	return s
}

// readFields splits a fragment. A link escapes its own question marks, so a bare one begins a query that was added to its end,
// unless it is that of a TURN server which was typed in.
func readFields(fragment string) url.Values {
	fragment = strings.ReplaceAll(fragment, "?transport=", "%3Ftransport=")
	fields := url.Values{}
	for field := range strings.SplitSeq(fragment, "&") {
		if own, _, added := strings.Cut(field, "?"); added {
			field = trimPunctuation(own)
		}
		name, value, _ := strings.Cut(field, "=")
		fields.Add(name, unescape(value))
	}
	return fields
}

// unescape leaves a text with a broken escape as it is, for whatever reads it to refuse.
func unescape(s string) string {
	if plain, err := url.QueryUnescape(s); err == nil {
		return plain
	}
	return s
}
