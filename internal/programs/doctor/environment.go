package doctor

import (
	"bytes"
	"os"
	"path/filepath"
	"unicode/utf8"
)

// ForServices returns a failure for each environment file in a folder that systemd would misread. The services cannot say so themselves:
// they are not started, or are started without a variable. systemd takes any line ends, but only UTF-8 with no byte order mark.
func ForServices(dir string) (checks []Check) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.env")) // fails only for a malformed pattern
	for _, path := range paths {
		data, _ := os.ReadFile(path)                                                                   // without sudo, there is nothing to say
		marked := bytes.HasPrefix(data, []byte("\ufeff")) && !bytes.HasPrefix(data, []byte("\ufeff#")) // before a comment, it spoils only that
		if marked || !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0 {
			checks = append(checks, known("files", fail("systemd cannot read %s, which is not plain UTF-8", path).so("Save it as UTF-8, with no byte order mark.")))
		}
	}
	return checks
}
