// Package textfile reads files that a person may have typed, or saved again in
// an editor: settings, secrets, keys, links and lists.
package textfile

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode turns a file's bytes into UTF-8 with Unix line ends. A byte order mark
// says whether they are UTF-8 or UTF-16. With no mark they are taken as UTF-8.
func Decode(data []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // it replaces what it cannot decode, and never fails
	return lineEnds(text)
}

func lineEnds(text []byte) []byte {
	return []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
}

// Read returns a file's text, as [Decode] does. It refuses a file in any other
// encoding, since its letters could only be guessed. Every error is an [os.PathError].
func Read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, number := Decode(data), 0
	for line := range bytes.Lines(text) {
		if number++; !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return nil, &os.PathError{Op: "read", Path: path, Err: fmt.Errorf("line %d is not UTF-8 text (save the file as UTF-8)", number)}
		}
	}
	return text, nil
}

// Value returns the one value that a file holds, such as a token, a passphrase
// or a link, without the spaces and empty lines around it.
func Value(path string) (string, error) {
	text, err := Read(path)
	return strings.TrimSpace(string(text)), err
}

// MendEnvironment takes the carriage return off each variable whose name has a prefix. A shell leaves one
// there when it reads a file with Windows's line ends, and it would silently become part of a secret.
func MendEnvironment(prefix string) {
	for _, variable := range os.Environ() {
		if name, value, _ := strings.Cut(variable, "="); strings.HasPrefix(name, prefix) && strings.HasSuffix(value, "\r") {
			os.Setenv(name, strings.TrimRight(value, "\r")) // which cannot fail for a name that is set already
		}
	}
}
