package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"layermesh/internal/programs/origin/settings"
)

func TestACommandSaysWhenItNeedsAChannel(t *testing.T) {
	dir := t.TempDir()
	data, file := filepath.Join(dir, "data"), filepath.Join(dir, "origin.toml")
	pick := func(f originFlags, want string) {
		t.Helper()
		f.Data = &data
		cfg, err := f.settings()
		if got := fmt.Sprint(cfg.ChannelName(), " at ", cfg.AdminPath(), ": ", err); !strings.Contains(got, want) {
			t.Errorf("%+v gives %q, want %q", f, got, want)
		}
	}
	write := func(path, text string) {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	pick(originFlags{}, "main at : <nil>")
	pick(originFlags{Channel: "main"}, "main at /channels/main: <nil>") // the origin may be on another machine, and have others
	write(file, "[[channel]]\nname = 'south'")
	write(filepath.Join(data, "channels", "south", "current"), "south._abcdefgh")
	pick(originFlags{Config: file}, "south at /channels/south: <nil>")
	pick(originFlags{}, "south at /channels/south: <nil>")

	write(filepath.Join(data, "current"), "final")
	pick(originFlags{Config: file}, "name one with --channel: main, south")
	pick(originFlags{}, "name one with --channel: main, south")
	pick(originFlags{Config: file, Channel: "main"}, "main at /channels/main: <nil>")
	pick(originFlags{Channel: "main"}, "main at /channels/main: <nil>")
	pick(originFlags{Config: file, Channel: "east"}, `no channel "east"; it has main, south`)

	write(file, "")
	pick(originFlags{Config: file}, "main at : <nil>")
	pick(originFlags{Config: file, Channel: "south"}, "south at /channels/south: <nil>")
}

func TestGroupAndDoctorFindEveryChannelWithoutTheSettings(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"north", "south"} {
		if err := os.MkdirAll(filepath.Join("layermesh-data", "channels", name), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for command, channels := range map[string]func() ([]settings.Config, error){"group": new(groupCmd).channels, "doctor": new(doctorCmd).channels} {
		if all, err := channels(); len(all) != 2 || all[1].AdminPath() != "/channels/south" {
			t.Errorf("%s acts on %d channels: %v", command, len(all), err)
		}
	}
}

func TestANameIsNotGivenToAnotherChannelThanTheOneThatIsBegun(t *testing.T) {
	file, data := filepath.Join(t.TempDir(), "origin.toml"), t.TempDir()
	if err := os.WriteFile(file, []byte("[[channel]]\nname = 'south'"), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c := originCmd{Config: file, Data: &data, New: true, Channel: "south", Name: new("derby")}
	c.Listen, c.Admin = new("127.0.0.1:0"), new("127.0.0.1:0")
	if err := c.Run(ctx, io.Discard); err == nil || !strings.Contains(err.Error(), "leave out --name") {
		t.Errorf("got %v", err)
	}
}
