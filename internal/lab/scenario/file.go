package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"layermesh/internal/network/textfile"
	"layermesh/scenarios"
)

// Overrides replace parts of a scenario. A command embeds them as its flags.
type Overrides struct {
	Viewers *int   `placeholder:"N" help:"Replace the scenario's audience size."`
	Seed    *int64 `placeholder:"N" help:"Replace the scenario's seed."`

	UploadFactor *float64 `placeholder:"X" help:"Multiply every viewer's upload."`
}

// Load reads a scenario file or, if there is no such file, the built-in
// scenario of that name.
func Load(name string, o Overrides) (*Scenario, error) {
	text, err := textfile.Read(name)
	if err != nil {
		if builtin, missing := scenarios.Files.ReadFile(name + ".toml"); missing == nil {
			text, err = builtin, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no scenario %q; give a file or one of %s", name, strings.Join(Builtin(), ", "))
	} else if err != nil {
		return nil, fmt.Errorf("scenario: %w", err)
	}
	s, err := Parse(text)
	if err == nil {
		s.Name = cmp.Or(s.Name, strings.TrimSuffix(filepath.Base(name), ".toml"))
		s.Viewers, s.Seed = *cmp.Or(o.Viewers, &s.Viewers), *cmp.Or(o.Seed, &s.Seed)
		s.scaleUploads(*cmp.Or(o.UploadFactor, new(1.0)))
		err = s.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	return s, nil
}

func (s *Scenario) scaleUploads(factor float64) {
	for _, c := range s.Classes {
		c.UploadMbps[0] *= factor
		c.UploadMbps[1] *= factor
	}
}

// Builtin returns the names of the scenarios that need no file.
func Builtin() []string {
	names, _ := fs.Glob(scenarios.Files, "*.toml") // fails only on a malformed pattern
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, ".toml")
	}
	return names
}

// Parse decodes and validates the text of a scenario.
func Parse(text []byte) (*Scenario, error) {
	s := &Scenario{Seed: 1, Network: Network{RatesKnown: true}}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s); err != nil {
		return nil, explain(text, err)
	}
	for i := range s.Classes {
		s.Classes[i].Behaviour = cmp.Or(s.Classes[i].Behaviour, Honest)
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// explain turns the decoder's error into one line that says where to look.
func explain(text []byte, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q; remove it, or see docs/developers/lab.md for its spelling", line, strings.Join(first.Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		return fmt.Errorf("%w; see docs/developers/lab.md for the format", textfile.ExplainTOML(text, bad))
	}
	return err
}

// Marshal returns text that [Parse] reads back as the same scenario.
func (s *Scenario) Marshal() []byte {
	text, err := toml.Marshal(s)
	if err != nil {
		panic(err) // every field is of a type that TOML has
	}
	return text
}
