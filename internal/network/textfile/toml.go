package textfile

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/pelletier/go-toml/v2"
)

var (
	quotedPlain = regexp.MustCompile(`=[\s\[]*["']([-+.0-9]+|true|false)["']`)
	bareWord    = regexp.MustCompile(`^[\w.-]+\s*=\s*[^\s"'\[{]`)
	plainValue  = regexp.MustCompile(`=\s*([-+._0-9e]+|true|false)\s*(#|$)`)
)

// ExplainTOML says which line of a file was refused, and why, in the words of someone who typed it. The decoder's own
// words name Go's types, and single bytes of a character.
func ExplainTOML(text []byte, bad *toml.DecodeError) error {
	number, column := bad.Position()
	lines := bytes.Split(text, []byte("\n"))
	source := string(lines[min(number, len(lines))-1])
	line, why := strings.Trim(source, " \t"), strings.TrimPrefix(bad.Error(), "toml: ")
	at, _, _ := strings.Cut(source[min(max(column-1, 0), len(source)):]+" ", " ")
	wrongKind := strings.HasPrefix(why, "cannot decode")
	switch {
	case strings.ContainsFunc(at, func(r rune) bool { return r > unicode.MaxASCII && (unicode.IsSpace(r) || unicode.Is(unicode.Cf, r)) }):
		why = "it has a no-break or invisible space, as text from a web page may, so type it again"
	case !wrongKind && strings.ContainsAny(at, "“”„‘’"):
		why = `it has curly quotes, so type " in their place`
	case strings.HasPrefix(line, "```"):
		why = "it is Markdown's fence, so delete it"
	case !wrongKind && strings.Contains(line, `"`) && strings.Contains(line, `\`):
		why = `a backslash between double quotes is an escape, so put a Windows path between single ones`
	case wrongKind && quotedPlain.MatchString(line):
		why = "a number, true or false goes without quotes"
	case wrongKind && strings.Contains(why, "of type []"):
		why = "it takes a list, between [ and ]"
	case wrongKind:
		why = "the value is of the wrong kind"
	case bareWord.MatchString(line) && !plainValue.MatchString(line):
		why = "text goes between quotes, and a number has no unit, and a point for decimals"
	}
	return fmt.Errorf("line %d: %.80q is not valid: %s", number, line, why)
}
