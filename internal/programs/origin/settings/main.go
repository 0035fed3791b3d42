package settings

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"layermesh/internal/programs/lineup"
)

// The main channel alone can run with no table, so the settings cannot show whether its table has been taken out.
// The data folder records that.

// MainFile, in the data folder, has the main channel's table as it last was. It has none if the channel ran without one.
const MainFile = "main.channel"

const mainHeading = "# The main channel's table, when the origin last started.\n"

// lastMain returns the table in the MainFile. The error is [os.ErrNotExist] if there is no record, as in a folder of release 0.5.
func (c Config) lastMain() (table map[string]any, err error) {
	text, err := os.ReadFile(filepath.Join(c.Data, MainFile))
	if err != nil {
		return nil, err
	}
	err = toml.Unmarshal(text, &table)
	return table, err
}

// mainIsGone reports whether its table has been taken out, or may have been.
func (c Config) mainIsGone() bool {
	if c.guessed || c.table(lineup.Main) != nil {
		return false
	}
	last, err := c.lastMain()
	return len(last) > 0 || err != nil && c.has(MainFile)
}

// mainNeedsNoTable reports whether it runs though none lists it: as the only channel, or as the broadcast that was there before the others.
func (c Config) mainNeedsNoTable() bool {
	switch {
	case c.table(lineup.Main) != nil:
		return false
	case len(c.Tables) == 0:
		return true
	}
	return !c.mainIsGone() && (c.Name != "" || c.has(MainFile) || c.has(CurrentFile))
}

func (c Config) has(file string) bool {
	_, err := os.Lstat(filepath.Join(c.Data, file))
	return err == nil
}

// CheckMain refuses to run the main channel on the settings at the top, in place of others that its table had.
func (c Config) CheckMain() error {
	if len(c.Tables) > 0 || !c.mainIsGone() || !c.has(CurrentFile) && !c.has(ArchiveDir) {
		return nil
	}
	last, err := c.lastMain()
	if err != nil {
		return fmt.Errorf(`cannot read %s: %w; list the channel "main" in a [[channel]]`, filepath.Join(c.Data, MainFile), err)
	}
	for _, key := range slices.Sorted(maps.Keys(last)) {
		own := c
		if own.override(key, last[key]) != nil || !reflect.DeepEqual(own, c) || key == offKey && last[key] == true {
			return fmt.Errorf(`the table of the channel "main" has gone, and with it its %s; `+
				`put it back, or to use the settings at the top, list it with only its name`, key)
		}
	}
	return nil
}

// MainRecord returns what the MainFile is to say of these settings, or "" if it is to stay as it is.
func (c Config) MainRecord() string {
	table := c.table(lineup.Main)
	if c.guessed || table == nil && !c.mainNeedsNoTable() {
		return ""
	}
	text, _ := toml.Marshal(table) // it has come from TOML
	return mainHeading + string(text)
}

// ListedMainRecord returns the MainFile if it has a table, for another member.
func (c Config) ListedMainRecord() (string, error) {
	last, err := c.lastMain()
	if len(last) == 0 && (err == nil || errors.Is(err, os.ErrNotExist)) {
		return "", nil
	}
	text, _ := toml.Marshal(last)
	return mainHeading + string(text), err
}
